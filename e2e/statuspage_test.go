package e2e

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// browserTab is a page in headless Chromium.
type browserTab struct {
	t   *testing.T
	ctx context.Context
}

func openBrowserTab(t *testing.T, chromium, url string) browserTab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(testcluster.Timeout), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	t.Cleanup(func() { closeTab(); <-done })
	go func() {
		defer close(done)
		for message, err := range messages {
			// The test causes rejected requests. Any other message is an exception or a violation of the page's policy.
			if err == nil && (message.Source != "network" || !strings.Contains(message.URL, "/api/")) {
				t.Errorf("browser console: %v", message)
			}
		}
	}()
	testutil.RequireNoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return browserTab{t, ctx}
}

// evaluateScript returns the value of a JavaScript expression as a string.
func (b browserTab) evaluateScript(format string, arguments ...any) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, arguments...)+")"))
	testutil.RequireNoError(b.t, err)
	return value
}

// waitForText waits until the elements that selector matches contain all fragments. Any white space counts as one space.
func (b browserTab) waitForText(selector string, fragments ...string) {
	b.t.Helper()
	testutil.WaitUntil(b.t, testcluster.Timeout, func() error {
		text := b.evaluateScript(`[...document.querySelectorAll(%q)].map(e => e.innerText ?? e.textContent).join(" ").replace(/\s+/g, " ")`, selector)
		for _, fragment := range fragments {
			if !strings.Contains(text, fragment) {
				return fmt.Errorf("%s shows %q, expected %q", selector, text, fragment)
			}
		}
		return nil
	})
}

// lookUp submits query, and waits for a result that contains all fragments.
func (b browserTab) lookUp(query string, fragments ...string) {
	b.t.Helper()
	b.evaluateScript(`(document.getElementById("query").value = %q, document.querySelector("button").click())`, query)
	b.waitForText("#result", fragments...)
}

// sumRatePlot returns the number of certificates under the rate plot.
func (b browserTab) sumRatePlot() string {
	b.t.Helper()
	return b.evaluateScript(`Math.round([...document.querySelectorAll("#rate-plot .readout")]
		.reduce((sum, readout) => sum + 5 * Number(readout.textContent.split("rate ")[1]), 0))`)
}

func TestStatusPageInChromium(t *testing.T) {
	t.Parallel()
	chromium := testutil.RequireProgram(t, "chromium")
	cluster := testcluster.Start(t, "--shards", "1", "--landmark-interval", "1s")
	tab := openBrowserTab(t, chromium, cluster.StatusPageURL)
	tab.waitForText("#rate-plot", "No certificate")

	certificates := cluster.StartLoad(t, true).Stop()
	size := cluster.WaitUntilLogged(certificates).Size
	tab.waitForText("#health", "Healthy")
	tab.waitForText("#figures", fmt.Sprintf("Tree size %d ", size))
	tab.waitForText("#landmarks", fmt.Sprintf(" ago %d 7 d", size))
	tab.waitForText("#latency-plot", " · p50 ", " · p99 ")
	tab.waitForText("#groups", cluster.WaitForLeader("sequencer")+" leader", cluster.WaitForLeader("shard-1")+" leader", "reader-2 ready")
	waitForCondition(t, "the area under the rate plot is the number of certificates", func() bool {
		return fmt.Sprint(len(certificates)) == tab.sumRatePlot()
	})

	checkLookups(t, tab, cluster, certificates[len(certificates)/2])
	testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(360, 740)))
	if overflow := tab.evaluateScript("document.documentElement.scrollWidth - document.documentElement.clientWidth"); overflow != "0" {
		t.Errorf("the page is %s pixels wider than a screen of 360 pixels", overflow)
	}
	checkFailureDisplay(t, tab, cluster, size)
}

func checkLookups(t *testing.T, tab browserTab, cluster *testcluster.Cluster, issued *testcluster.Certificate) {
	certificate, err := mtc.ParseCertificate(issued.Certificate.Raw)
	testutil.RequireNoError(t, err)
	name, proof := issued.Certificate.DNSNames[0], certificate.Proof.InclusionProof
	for _, query := range []string{formatSerial(issued), fmt.Sprintf("%X", uint64(issued.Serial)), strings.ReplaceAll(string(issued.PEM), "\n", "\r\n")} {
		tab.lookUp(query, "Valid In the log", name, "Standalone proof")
		tab.waitForText("figure:first-child .node.leaf title", issued.LeafHash.String())
		tab.waitForText("figure:first-child .node:first-child title", issued.SubtreeHash.String())
		var expected []string
		for _, hash := range slices.Backward(proof) {
			expected = append(expected, hash.String())
		}
		sampled := tab.evaluateScript(`[...document.querySelectorAll("figure:first-child .sibling title")].map(e => e.textContent.split(" ").pop())`)
		if sampled != strings.Join(expected, ",") {
			t.Errorf("the drawing has the proof %s, expected %s", sampled, expected)
		}
	}

	directory := t.TempDir()
	standalonePath, landmarkPath := filepath.Join(directory, "standalone.pem"), filepath.Join(directory, "landmark.pem")
	testutil.RequireNoError(t, os.WriteFile(standalonePath, issued.PEM, 0o600))
	cluster.RunCommand("build-landmark", "--trust", cluster.TrustConfig, "--out", landmarkPath, standalonePath)
	tab.lookUp(readText(t, landmarkPath), "Valid In the log", name, "The root is a subtree of landmark")

	markup := "<img src=x>" + name[len("<img src=x>"):]
	changed := bytes.Replace(issued.Certificate.Raw, []byte(name), []byte(markup), 1)
	tab.lookUp(string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: changed})), "Invalid Not trusted", markup)
	tab.lookUp("<b>1</b>", `Error "<b>1</b>" is neither`)
	tab.lookUp("1/999999", "Not found")

	runSequencerCommand(cluster, "revoke", "--serial", formatSerial(issued), "--reason", "superseded")
	waitForCondition(t, "the page shows the revocation", func() bool {
		tab.lookUp(formatSerial(issued), name, "Landmark-relative proof")
		return strings.HasPrefix(tab.evaluateScript(`document.querySelector(".result-summary").innerText`), "Revoked")
	})
}

func checkFailureDisplay(t *testing.T, tab browserTab, cluster *testcluster.Cluster, size uint64) {
	cluster.KillNodes("mirror-5", "reader-1")
	subscriber := cluster.NewSubscriber(t)
	subscriber.Client.Retry = true
	tab.lookUp(formatSerial(obtainCertificate(t, subscriber, "degraded.test")), "Valid", "degraded.test")
	tab.waitForText("#mirrors", fmt.Sprintf("32473.2.4 Current %d 0", size+1), fmt.Sprintf("32473.2.5 Failing %d 1", size))
	tab.waitForText("#problems", "reader-1 is unreachable", "mirror 32473.2.5")
	tab.waitForText("#health", "Degraded")

	cluster.KillNodes("sequencer-1", "sequencer-2")
	tab.waitForText("#health, #problems", "Not issuing", "sequencer has no leader")
	cluster.KillNodes("frontend-1")
	tab.waitForText("#health", "No connection")
}
