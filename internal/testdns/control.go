package testdns

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

const maxControlBodySize = 64 << 10

// ControlHandler changes records for other processes, such as dns-01 hooks. The request body is the
// record's data. It authenticates nobody, so serve it only on loopback or in a test network.
//
//	POST   /records/{name}/{type}   calls AddRecord
//	DELETE /records/{name}/{type}   calls RemoveRecord
func (s *Server) ControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /records/{name}/{type}", newChangeHandler(s.AddRecord))
	mux.Handle("DELETE /records/{name}/{type}", newChangeHandler(s.RemoveRecord))
	return http.NewCrossOriginProtection().Handler(mux)
}

func newChangeHandler(change func(name, recordType, data string) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		data, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxControlBodySize))
		if err == nil {
			err = change(request.PathValue("name"), request.PathValue("type"), strings.TrimSpace(string(data)))
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	}
}

// ControlClient changes the records of a server in another process.
type ControlClient struct {
	// URL is where the server's ControlHandler is served, for example http://127.0.0.1:14054.
	URL string
}

// AddRecord calls AddRecord of the server.
func (c ControlClient) AddRecord(ctx context.Context, name, recordType, data string) error {
	return c.sendChange(ctx, http.MethodPost, name, recordType, data)
}

// RemoveRecord calls RemoveRecord of the server.
func (c ControlClient) RemoveRecord(ctx context.Context, name, recordType, data string) error {
	return c.sendChange(ctx, http.MethodDelete, name, recordType, data)
}

func (c ControlClient) sendChange(ctx context.Context, method, name, recordType, data string) error {
	target := c.URL + "/records/" + url.PathEscape(name) + "/" + url.PathEscape(recordType)
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(data))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
		return fmt.Errorf("%s %s: %s: %s", method, target, response.Status, strings.TrimSpace(string(message)))
	}
	return nil
}
