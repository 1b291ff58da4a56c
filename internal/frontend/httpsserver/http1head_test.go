package httpsserver

import (
	"bufio"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

// FuzzHeadAgreesWithNetHTTP checks that each accepted head means the same to a proxy that uses net/http.
func FuzzHeadAgreesWithNetHTTP(f *testing.F) {
	for _, fields := range []string{
		"", "Content-Length: 2\r\nConnection: a, Close\r\n", "Transfer-Encoding: chunked\r\nAccept: a\r\n", "Content-Length: +1\r\n", "Content-Length : 1\r\n",
		"Content-Length: 1\r\nTransfer-Encoding: chunked\r\n", "A: b\r\n Content-Length: 1\r\n", "A: b\rContent-Length: 1\r\n", "Content-Type: a\r\nUser-Agent: \xff\r\n",
	} {
		f.Add("POST /a?b HTTP/1.1\r\nHost: a\r\n" + fields + "\r\nbody")
	}
	f.Add("\r\nGET https://a/b HTTP/1.0\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		var head requestHead
		actualReader := bufio.NewReaderSize(strings.NewReader(input), MaxHeaderSize)
		if len(input) > MaxHeaderSize || head.read(actualReader) != nil {
			return
		}
		expectedReader := bufio.NewReaderSize(strings.NewReader(strings.TrimLeft(input, "\r\n")), MaxHeaderSize)
		expected, err := http.ReadRequest(expectedReader)
		// The router finds no resource for an invalid URL, and readChunks discards any trailer.
		if _, isURLError := errors.AsType[*url.Error](err); isURLError || err != nil && strings.Contains(err.Error(), "bad trailer key") {
			return
		} else if err != nil {
			t.Fatalf("accepted %q, which net/http rejects: %v", input, err)
		}
		var actual Request
		head.copyTo(&actual)
		if actualReader.Buffered() != expectedReader.Buffered() || actual.Method != expected.Method ||
			head.isChunked != (len(expected.TransferEncoding) > 0) || int64(head.contentLength) != max(expected.ContentLength, 0) ||
			head.isHTTP11 && head.hasClose != expected.Close || expected.RequestURI[0] == '/' && actual.Path != expected.RequestURI {
			t.Errorf("%q gives %+v, but %+v in net/http", input, head, expected)
		}
		for name, value := range map[string]string{"Content-Type": actual.ContentType, "User-Agent": actual.UserAgent, "Accept": actual.Accept} {
			if values := expected.Header[name]; len(values) < 2 && value != strings.Join(values, "") {
				t.Errorf("%q has the %s %q, expected %q", input, name, value, values)
			}
		}
	})
}
