package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/timeutil"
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
		baseURL := strings.TrimSuffix(metricsURL, "/metrics")
		writeProfile(name, func(file io.Writer) error { return nodeapi.FetchCPUProfile(ctx, baseURL, config.Duration, file) })
	}
	writeProfile(fmt.Sprint(GeneratorRole, "-", config.Instance), func(file io.Writer) error {
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return timeutil.Sleep(ctx, config.Duration)
	})
	return group.Wait
}
