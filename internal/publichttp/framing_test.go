package publichttp

import (
	"io"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestBodyWithIdentityCodingIsNotASecondRequest(t *testing.T) {
	const secondRequest = "\r\nGET /second HTTP/1.1\r\nConnection: close"
	conn := sendRequest(startServer(t, echoRequest), "GET /first", "Host: a", "Transfer-Encoding: identity", secondRequest)
	defer conn.Close()
	output := string(testutil.Must(io.ReadAll(conn)))
	if !strings.HasPrefix(output, "HTTP/1.1 400") || strings.Contains(output, "/second") {
		t.Errorf("output = %q, expected only status 400", output)
	}
}
