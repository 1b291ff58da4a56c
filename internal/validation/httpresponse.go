package validation

import (
	"bufio"
	"io"
	"net/http"
)

// httpResponse is the part of a response that validation needs.
type httpResponse struct {
	status   int
	location string
	coding   string // Content-Encoding
	body     string // read only with status 200; at most maxBodySize+1 bytes
}

func readResponse(reader *bufio.Reader) (httpResponse, error) {
	for {
		response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The caller closes the connection.
		if err != nil {
			return httpResponse{}, err
		}
		if response.StatusCode/100 == 1 {
			continue
		}
		result := httpResponse{status: response.StatusCode}
		if locations := response.Header["Location"]; len(locations) > 0 {
			result.location = locations[len(locations)-1] // The Baseline Requirements demand the final value.
		}
		if result.status != http.StatusOK {
			return result, nil
		}
		body, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize+1))
		result.body, result.coding = string(body), response.Header.Get("Content-Encoding")
		return result, err
	}
}
