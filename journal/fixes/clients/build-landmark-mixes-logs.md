# build-landmark with two logs

An independent test of the clients (model-labelled) found it. With the URL of log 1 and a mirror's copy of log 2, `mtca build-landmark` wrote a
certificate that clients reject.

**Cause.** It checked the origin only where it read the tiles. **Fix.** It also checks that of the server which supplies the landmarks.

**Test.** `TestBuildLandmarkRejectsTheLandmarksOfAnotherLog`.
