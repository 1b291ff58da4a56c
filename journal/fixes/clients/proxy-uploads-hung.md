# Uploads hung in the proxy, and a truncated response looked complete

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An upload to a paused upstream never got 504. | The timeout started after the request body. | Writes to the upstream have the same limit without progress. | `TestUploadToAnUpstreamThatDoesNotReadTimesOut` |
| Three HTTP/2 uploads to a serial upstream deadlocked. | Two waiting streams held the connection's whole window. | That window is the sum of the streams' windows. | `TestParallelUploadsToASerialUpstreamFinish` |
| 100 of 300 uploads of 600 KB failed, over 250 streams of the only client. | Their windows and overhead were 129 MiB, so the port evicted the connection. | A stream's window is 480 KiB instead of 512. | `TestAllStreamsOfAConnectionFitTheMemoryLimit` |
| An HTTP/1.0 client got half of a body, and then `close_notify`. | `net/http` closes in the orderly way after an abort. | The connection is reset. | `TestTruncatedResponseIsAnErrorForAnHTTP10Client` |

One connection can now buffer up to 117 MiB instead of 1 MiB. Each stream was already charged for its window, so the limit of the port is unchanged.
