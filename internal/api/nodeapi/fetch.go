package nodeapi

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"io"
	"net/http"
	"time"
)

// FetchCPUProfile profiles the node at baseURL for duration, and writes the result to output.
func FetchCPUProfile(ctx context.Context, baseURL string, duration time.Duration, output io.Writer) error {
	return fetchBody(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", baseURL, duration/time.Second), func(body io.Reader) error {
		_, err := io.Copy(output, body)
		return err
	})
}

func fetchJSON(ctx context.Context, url string, timeout time.Duration, target any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return fetchBody(ctx, url, func(body io.Reader) error {
		return json.UnmarshalRead(io.LimitReader(body, maxStatusBytes), target)
	})
}

func fetchBody(ctx context.Context, url string, read func(body io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	if err := read(response.Body); err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	}
	return nil
}
