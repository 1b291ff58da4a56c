package httpsserver

import (
	"net/http"
	"strings"
	"testing"
)

func TestHeaderValuesOfEveryLengthArrive(t *testing.T) {
	server := startServer(t, 10, func(request *Request, response *Response) {
		response.Status, response.Location = http.StatusOK, string(request.Body)
	})
	for _, size := range []int{1, 126, 127, 128, 254, 255, 256, requestBufferSize + 1} {
		expected := strings.Repeat("x", size)
		response, err := server.post(2, expected)
		if actual := response.header.Get("Location"); err != nil || actual != expected {
			t.Errorf("Location has %d bytes, expected %d; error %v", len(actual), size, err)
		}
	}
}
