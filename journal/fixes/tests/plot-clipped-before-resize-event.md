# A plot was clipped between a change of its width and its redrawing

**Found by** one failure of `TestStatusPageShowsNothingStaleOrUnverified/labels_at_320_pixels` on a busy machine. The first guess was the position of a minute's label.

**Cause.** Every label in the right half was clipped, so the plots still had the earlier width: the browser delivers the resize event only with its next frame, and the test measured before that.

**Fix.** A plot has a `viewBox`, so it is scaled until it is redrawn. The test waits for the drawing at 320 pixels, and so still measures unscaled labels.

**Test.** `TestPlotFitsItsWidthBeforeItIsRedrawn`.
