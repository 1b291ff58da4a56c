package httpsserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/testutil"
)

// startSaturatedServer returns a server and a function that uses up its controller's budget for the rest of the test.
func startSaturatedServer(t *testing.T, handler Handler) (server *testServer, saturate func()) {
	controller := admission.NewController(1)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go controller.Run(ctx, func() {})
	server = startConfiguredServer(t, Config{Handler: handler, Controller: controller, MaxConnectionCount: 10, MaxBufferedBytes: 1 << 30})
	return server, func() { controller.Wait(&admission.Work{Cost: 24 * time.Hour}) }
}

func TestFramesWithoutRequestsEndTheConnectionOnlyWhenTheCPUIsBusy(t *testing.T) {
	t.Parallel()
	server, saturate := startSaturatedServer(t, echoRequest)
	client := server.dialHTTP2(t)
	resetStreams := func(firstID uint32) (err error) {
		for id := firstID; id < firstID+10_000 && err == nil; id += 2 {
			err = errors.Join(writeRequest(client.Framer, id, false), client.WriteRSTStream(id, http2.ErrCodeCancel))
		}
		return err
	}
	client.check(resetStreams(1))
	client.countDataBytes()
	saturate()
	_ = resetStreams(10_001) // The server may have closed the connection already.
	if code := readFrame[*http2.GoAwayFrame](client).ErrCode; code != http2.ErrCodeEnhanceYourCalm {
		t.Errorf("GOAWAY has the code %v, expected ENHANCE_YOUR_CALM", code)
	}
}

func TestOnlyRequestsThatWereNotAdmittedEndAConnection(t *testing.T) {
	t.Parallel()
	server, saturate := startSaturatedServer(t, func(request *Request, response *Response) {
		request.IsAdmitted, response.Status = request.Path == "/admitted", max(request.ErrorStatus, http.StatusOK)
		response.Body = fmt.Append(nil, request.WaitTime > maxPaymentWait)
	})
	admitted, rejected := server.dialHTTP1(t), server.dialHTTP1(t)
	const admittedRequest = "GET /admitted HTTP/1.1\r\nHost: a\r\n\r\n"
	admitted.sendAndExpect(t, admittedRequest, http.StatusOK, "false")
	saturate()
	var response testResponse
	for count := 0; count < 100_000 && response.statusCode <= http.StatusOK; count++ {
		testutil.Must(io.WriteString(rejected, getRequest))
		response = testutil.Must(readResponse(http.ReadResponse(rejected.reader, nil)))
	}
	if response.statusCode != http.StatusServiceUnavailable || response.body != "true" {
		t.Fatalf("response %+v, expected status 503 after a pause", response)
	}
	rejected.requireClosed(t)
	for range 3000 {
		admitted.sendAndExpect(t, admittedRequest, http.StatusOK, "false")
	}
}

func TestBurstOfAdmittedRequestsDoesNotPauseABusyConnection(t *testing.T) {
	t.Parallel()
	const burstSize = 200
	arrived := make(chan struct{}, burstSize)
	server, saturate := startSaturatedServer(t, func(request *Request, response *Response) {
		if request.IsAdmitted, response.Status = true, http.StatusOK; request.UserAgent == "delayed" {
			arrived <- struct{}{}
			<-t.Context().Done()
		}
	})
	client, streamID := server.dialHTTP2(t), uint32(1)
	sendRequest := func(userAgent string) {
		client.check(writeRequest(client.Framer, streamID, true, "user-agent", userAgent))
		streamID += 2
	}
	sendBurst := func() {
		for range burstSize {
			sendRequest("delayed")
		}
		client.countDataBytes() // It fails if the connection has ended.
		for range burstSize {
			<-arrived
		}
	}
	sendBurst()
	for range 2 * burstSize {
		sendRequest("immediate")
		readFrame[*http2.MetaHeadersFrame](client)
	}
	saturate()
	// The address has no unpaid input left, as when many networks share that allowance.
	unpaid := admission.Work{Client: admission.IdentifyAddress(netip.MustParseAddr("127.0.0.1")), Kind: admission.Input, Cost: 50 * time.Millisecond}
	server.config.Controller.Wait(&unpaid)
	sendBurst()
}

func TestIncompleteBodiesShareOneMemoryLimit(t *testing.T) {
	t.Parallel()
	const connectionCount, maxBufferedCount = 40, 16
	server := startConfiguredServer(t, Config{Handler: echoRequest, MaxConnectionCount: 100, MaxBufferedBytes: maxBufferedCount * MaxBodySize})
	request := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", postPrefix, MaxBodySize, strings.Repeat("x", MaxBodySize-1))
	results := make(chan error)
	for range connectionCount {
		client := server.dialHTTP1(t)
		go func() {
			_, err := io.WriteString(client, request)
			if err == nil {
				_, err = client.reader.ReadByte() // The response is status 408.
			}
			results <- err
		}()
	}
	bufferedCount := 0
	for range connectionCount {
		if err := <-results; err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			bufferedCount++
		}
	}
	if bufferedCount == 0 || bufferedCount > maxBufferedCount {
		t.Errorf("%d bodies were buffered until their timeout, expected 1 to %d", bufferedCount, maxBufferedCount)
	}
}

func TestHTTP2ClientThatExpectsContinueGetsIt(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	expectStatus := func(expected string, err error) {
		t.Helper()
		client.check(err)
		if status := readFrame[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != expected {
			t.Fatalf("status %s, expected %s", status, expected)
		}
	}
	expectStatus("100", writeRequest(client.Framer, 1, false, "expect", "100-Continue"))
	expectStatus("200", client.WriteData(1, true, []byte("x")))
	expectStatus("413", writeRequest(client.Framer, 3, false, "expect", "100-continue", "content-length", "999999"))
}

func TestHTTP2RequestWithTwoLengthsIsRejected(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	client.check(writeRequest(client.Framer, 1, true, "content-length", "9", "content-length", "0"))
	if code := readFrame[*http2.RSTStreamFrame](client).ErrCode; code != http2.ErrCodeProtocol {
		t.Errorf("RST_STREAM has the code %v, expected PROTOCOL_ERROR", code)
	}
}
