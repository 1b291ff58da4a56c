package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acmeclient"
)

// startProfiles profiles the CPU use of this process and of each node in Target.Metrics for the
// length of the measurement. finish waits for the files in Config.ProfileDirectory.
func startProfiles(ctx context.Context, config *Config) (finish func() error) {
	if config.ProfileDirectory == "" {
		return func() error { return nil }
	}
	var group errgroup.Group
	writeProfile := func(name string, write func(io.Writer) error) {
		group.Go(func() error {
			if err := os.MkdirAll(config.ProfileDirectory, 0o755); err != nil {
				return err
			}
			file, err := os.Create(filepath.Join(config.ProfileDirectory, name+".pprof"))
			if err != nil {
				return err
			}
			if err := errors.Join(write(file), file.Close()); err != nil {
				return fmt.Errorf("profile %s: %w", name, err)
			}
			return nil
		})
	}
	for name, metricsURL := range config.Metrics {
		url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", strings.TrimSuffix(metricsURL, "/metrics"), config.Duration/time.Second)
		writeProfile(name, func(file io.Writer) error { return downloadProfile(ctx, url, file) })
	}
	writeProfile(fmt.Sprint(GeneratorRole, "-", config.Instance), func(file io.Writer) error {
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return acmeclient.Sleep(ctx, config.Duration)
	})
	return group.Wait
}

func downloadProfile(ctx context.Context, url string, file io.Writer) error {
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
	_, err = io.Copy(file, response.Body)
	return err
}
