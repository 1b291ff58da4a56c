package certrequest

import (
	"bytes"
	"context"
	"encoding/json/v2"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// startLandmarkServer serves each certificate as its own landmark-relative form. All renewal windows open
// at windowStart, in Unix seconds.
func startLandmarkServer(t *testing.T, windowStart *atomic.Int64) Config {
	var certificate atomic.Pointer[[]byte]
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case request.URL.Path == "/landmark":
			_, _ = writer.Write(*certificate.Load())
		case request.Method == http.MethodGet && strings.Contains(request.URL.Path, "renewalInfo/"):
			var info acme.RenewalInfo
			info.SuggestedWindow.Start = time.Unix(windowStart.Load(), 0)
			info.SuggestedWindow.End = info.SuggestedWindow.Start.Add(time.Hour)
			_ = json.MarshalWrite(writer, info)
		default:
			writer.Header().Add("Link", `</landmark>; rel="acme-optional-alternate"`)
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, request)
			body := recorder.Body.Bytes()
			if bytes.HasPrefix(body, []byte("-----BEGIN")) {
				body = append(mtc.NewStandaloneProperties(testlog.ID).MarshalPEM(), body...)
				certificate.Store(&body)
			}
			for name, values := range recorder.Header() {
				writer.Header()[name] = append(writer.Header()[name], values...)
			}
			writer.WriteHeader(recorder.Code)
			_, _ = writer.Write(body)
		}
	})
	return config
}

func TestCertificateWhoseWindowMovedLateIsNotKept(t *testing.T) {
	var windowStart atomic.Int64
	windowStart.Store(time.Now().AddDate(10, 0, 0).Unix())
	config := startLandmarkServer(t, &windowStart)
	config.Force = true
	runAndLoad(t, config)
	runAndLoad(t, config)
	previousPath := filepath.Join(config.OutputDirectory, PreviousLandmarkFile)
	testutil.Must(os.Stat(previousPath))
	windowStart.Add(-3600)
	runAndLoad(t, config)
	if _, err := os.Stat(previousPath); err == nil {
		t.Errorf("%s contains a certificate whose window was moved", PreviousLandmarkFile)
	}
}

func TestCertificateWithACorruptProofIsReplaced(t *testing.T) { checkRepairOfBlock(t, 1) }

func TestCertificateWithCorruptPropertiesIsReplaced(t *testing.T) { checkRepairOfBlock(t, 0) }

// checkRepairOfBlock changes the last bit of one PEM block in each certificate file.
func checkRepairOfBlock(t *testing.T, blockIndex int) {
	var windowStart atomic.Int64
	windowStart.Store(time.Now().AddDate(10, 0, 0).Unix())
	config := startLandmarkServer(t, &windowStart)
	forced := config
	forced.Force = true
	runAndLoad(t, config)
	runAndLoad(t, forced)
	for _, file := range []string{LandmarkFile, PreviousLandmarkFile, StandaloneFile} {
		path := filepath.Join(config.OutputDirectory, file)
		properties, rest := pem.Decode(testutil.Must(os.ReadFile(path)))
		certificate, rest := pem.Decode(rest)
		block := []*pem.Block{properties, certificate}[blockIndex]
		block.Bytes[len(block.Bytes)-1] ^= 1
		corrupt := slices.Concat(pem.EncodeToMemory(properties), pem.EncodeToMemory(certificate), rest)
		testutil.RequireNoError(t, os.WriteFile(path, corrupt, publicMode))
		runAndLoad(t, config)
		if saved, err := os.ReadFile(path); bytes.Equal(saved, corrupt) || err != nil && file != PreviousLandmarkFile {
			t.Errorf("%s is not repaired; error %v", file, err)
		}
	}
}

func TestExistingAccountRenewsWithoutAgreeingAgain(t *testing.T) {
	config, _ := startServer(t, nil)
	first := runAndLoad(t, config)
	config.AgreeToTerms, config.Force = false, true
	if runAndLoad(t, config).Leaf.Equal(first.Leaf) {
		t.Error("the certificate was not renewed")
	}
}

func TestInterruptedDNSHookIsUndone(t *testing.T) {
	config, _ := startServer(t, nil)
	var actions []string
	config.Names = []string{"a.test"}
	config.Solver = acmeclient.DNSSolver{ChangeRecord: func(_ context.Context, action, _, _ string) error {
		if actions = append(actions, action); action == "add" {
			return context.Canceled
		}
		return nil
	}}
	if expectFailure(t, config, "canceled"); !slices.Equal(actions, []string{"add", "remove"}) {
		t.Errorf("the hook ran for %q, expected add and remove", actions)
	}
}
