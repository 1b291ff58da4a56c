package e2e

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// pasteText inserts text at the selection of the look-up field, as a paste does.
func (b browserTab) pasteText(text string) {
	b.t.Helper()
	b.evaluateScript(`(document.getElementById("query").focus(), document.execCommand("insertText", false, %q))`, text)
}

func (b browserTab) readText(selector string) string {
	b.t.Helper()
	return b.evaluateScript(`document.querySelector(%q).innerText`, selector)
}

// waitForRefresh waits until the page shows a later overview than now.
func (b browserTab) waitForRefresh() {
	b.t.Helper()
	previous := b.readText("#identity")
	waitForCondition(b.t, "the page refreshes", func() bool { return b.readText("#identity") != previous })
}

func TestStatusPageShowsNothingStaleOrUnverified(t *testing.T) {
	t.Parallel()
	chromium := testutil.RequireProgram(t, "chromium")
	cluster := testcluster.Start(t, "--shards", "1", "--landmark-interval", "1s")
	subscriber := cluster.NewSubscriber(t)
	subscriber.Client.Retry = true
	valid, revoked := obtainCertificate(t, subscriber, "valid.test"), obtainCertificate(t, subscriber, "revoked.test")
	runSequencerCommand(cluster, "revoke", "--serial", formatSerial(revoked), "--reason", "superseded")
	page := openBrowserTab(t, chromium, cluster.StatusPageURL)
	runCase := func(name string, check func(*testing.T, browserTab)) {
		t.Run(name, func(t *testing.T) { check(t, browserTab{t, page.ctx}) })
	}

	runCase("second paste", func(t *testing.T, tab browserTab) {
		tab.lookUp(string(valid.PEM), "Valid", "valid.test")
		tab.pasteText(string(revoked.PEM))
		checkEqual(t, "result after the input changed", tab.readText("#result"), "")
		tab.evaluateScript(`document.querySelector("button").click()`)
		tab.waitForText("#result", "Revoked", "reason superseded", "revoked.test")
	})
	runCase("serial number forms", func(_ *testing.T, tab browserTab) {
		tab.lookUp(fmt.Sprint(uint64(valid.Serial)), "Valid", "valid.test")
		tab.lookUp(fmt.Sprintf("serial=%014X", uint64(revoked.Serial)), "Revoked", "revoked.test")
		tab.lookUp("1/23,693", "Not found")
	})
	runCase("quoted PEM", func(_ *testing.T, tab browserTab) {
		tab.lookUp("> "+strings.ReplaceAll(string(valid.PEM), "\n", "\n> "), "Valid", "valid.test")
		tab.lookUp("Is "+strings.ReplaceAll(string(revoked.PEM), "\n", " ")+"still valid?", "Revoked", "revoked.test")
	})
	runCase("private key", func(t *testing.T, tab browserTab) {
		const countRequests = `performance.getEntriesByName(new URL("api/lookup", location).href).length`
		tab.evaluateScript("performance.clearResourceTimings()")
		der := testutil.Must(x509.MarshalPKCS8PrivateKey(valid.Key))
		tab.lookUp(string(valid.PEM)+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})), "contains a private key")
		tab.lookUp(base64.StdEncoding.EncodeToString(der), "it was not sent")
		tab.lookUp(formatSerial(valid), "Valid")
		checkEqual(t, "requests", tab.evaluateScript(countRequests), "1")
	})
	runCase("phone", func(t *testing.T, tab browserTab) {
		testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(740, 360)))
		tab.evaluateScript("scrollTo(0, 0)")
		tab.lookUp(string(valid.PEM), "Valid", "Standalone proof")
		checkEqual(t, "the result is visible", tab.evaluateScript(
			`(box => box.top >= 0 && box.bottom <= innerHeight)(document.querySelector(".result-summary").getBoundingClientRect())`), "true")
		for _, size := range [][2]int64{{360, 740}, {740, 360}} {
			testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(size[0], size[1])))
			waitForCondition(t, "the proof fills its figure without being scaled", func() bool {
				return tab.evaluateScript(`(proof => innerWidth == %d && proof.viewBox.baseVal.width == proof.parentNode.clientWidth)(document.querySelector(".proof"))`, size[0]) == "true"
			})
		}
	})
	runCase("paused node", func(t *testing.T, tab browserTab) {
		tab.waitForText("#health", "Healthy")
		// An observer records the first state, because the request's timeout replaces it.
		tab.evaluateScript(`new MutationObserver((_, observer) => {
			if (!document.body.classList.contains("stale")) return;
			document.body.dataset.firstStaleHealth = document.getElementById("health").textContent;
			observer.disconnect();
		}).observe(document.body, {attributes: true})`)
		cluster.SignalNodes(syscall.SIGSTOP, "frontend-1")
		waitForCondition(t, "the data is marked as old", func() bool { return tab.evaluateScript("document.body.dataset.firstStaleHealth") != "undefined" })
		cluster.SignalNodes(syscall.SIGCONT, "frontend-1")
		checkEqual(t, "health before the request's timeout", tab.evaluateScript("document.body.dataset.firstStaleHealth"), "Outdated")
		tab.waitForText("#health", "Healthy")
	})
	runCase("altered certificate", func(t *testing.T, tab browserTab) {
		altered := bytes.Replace(valid.Certificate.Raw, []byte("valid.test"), []byte("other.test"), 1)
		tab.lookUp(string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: altered})), "Invalid", "other.test")
		if text := tab.readText("#result"); strings.Contains(text, "has signatures") || !strings.Contains(text, "do not verify") {
			t.Errorf("the result is %q, expected that no signature verifies", text)
		}
	})
	runCase("selection", func(t *testing.T, tab browserTab) {
		tab.waitForText("#mirrors", "32473.2.1")
		for selector, expected := range map[string]string{"#mirrors td": "32473.2.1", "#identity": "CA 32473."} {
			tab.evaluateScript(`(node => getSelection().setBaseAndExtent(node, 0, node, 9))(document.querySelector(%q).firstChild)`, selector)
			tab.waitForRefresh()
			checkEqual(t, "selection after a refresh", tab.evaluateScript("getSelection()"), expected)
		}
	})
	runCase("labels at 320 pixels", checkNarrowLabels)
	runCase("history", func(t *testing.T, tab browserTab) {
		waitForTotal := func() {
			waitForCondition(t, "the rate plot has both certificates", func() bool { return tab.sumRatePlot() == "2" })
		}
		waitForTotal()
		cluster.KillNodes("frontend-1", "frontend-2")
		cluster.StartNodes("frontend-1", "frontend-2")
		cluster.WaitUntilReady()
		tab.waitForRefresh()
		tab.waitForRefresh()
		waitForTotal()
		before, leader := tab.evaluateScript(`document.querySelector("#rate-plot .note").textContent`), cluster.WaitForLeader("shard-1")
		cluster.KillNodes(leader)
		tab.waitForText("#figures", "Certificates per second ≥ 0", "10-minute peak ≥")
		cluster.StartNodes(leader)
		tab.waitForText("#figures", "Certificates per second 0")
		if after := tab.evaluateScript(`document.querySelector("#rate-plot .note").textContent`); after == before {
			t.Errorf("the plot still says %q after the restart of %s", after, leader)
		}
	})
	runCase("stale readers", func(_ *testing.T, tab browserTab) {
		readers, sequencers := cluster.ListNames(config.RoleReader), cluster.ListNames(config.RoleSequencer)
		pauseNodes := func(names []string) { // A process runs on until one of its threads handles the signal.
			cluster.SignalNodes(syscall.SIGSTOP, names...)
			nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node devcluster.Node) bool { return !slices.Contains(names, node.Name) })
			waitForCondition(tab.t, "the nodes are paused", func() bool {
				return !slices.ContainsFunc(devcluster.CollectStatuses(t.Context(), nodes), func(status nodeapi.Status) bool { return status.IsReachable() })
			})
		}
		pauseNodes(readers)
		runSequencerCommand(cluster, "revoke", "--serial", formatSerial(valid))
		pauseNodes(sequencers)
		defer cluster.SignalNodes(syscall.SIGCONT, sequencers...)
		cluster.SignalNodes(syscall.SIGCONT, readers...)
		waitForCondition(tab.t, "a reader answers", func() bool {
			tab.lookUp(formatSerial(valid))
			waitForCondition(tab.t, "the look-up ends", func() bool { return tab.readText("#result") != "" })
			return !strings.HasPrefix(tab.readText("#result"), "Error")
		})
		tab.waitForText("#result", "Unknown", "it may be revoked")
	})
	runCase("paused resolver", func(_ *testing.T, tab browserTab) {
		cluster.WaitUntilReady()
		tab.waitForText("#health", "Healthy")
		cluster.Child.Supervisor.Signal(syscall.SIGSTOP) // The resolver runs in "mtca dev".
		defer cluster.Child.Supervisor.Signal(syscall.SIGCONT)
		tab.waitForText("#health, #problems", "Not issuing", "no DNS resolver responds")
	})
	runCase("cause first", func(_ *testing.T, tab browserTab) {
		tab.waitForText("#health", "Healthy")
		cluster.KillNodes("mirror-1", "mirror-2", "mirror-3", "frontend-2", "reader-2", "shard-1-1")
		tab.waitForText("#health, #problems li:first-child", "Not issuing", "fewer than 3 mirrors")
	})
}

// checkNarrowLabels draws the largest figures that the CA is designed for, and checks that no label is clipped.
func checkNarrowLabels(t *testing.T, tab browserTab) {
	testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.EmulateViewport(320, 740)))
	waitForCondition(t, "the plots are drawn for the new width", func() bool {
		return tab.evaluateScript(`innerWidth == 320 && [...document.querySelectorAll("#rate-plot, #latency-plot")].every(svg => svg.viewBox.baseVal.width == svg.clientWidth)`) == "true"
	})
	tab.evaluateScript(`Promise.all([import("./assets/plot.js"), import("./assets/proof.js"), import("./assets/format.js")]).then(([plot, proof, format]) => {
		const section = document.getElementById("rate-plot").parentNode, svg = document.getElementById("rate-plot").cloneNode();
		svg.id = "";
		const node = (start, end) => ({start, end, hash: "W".repeat(44)}), first = 9_999_999_000;
		const path = [node(first, first + 180_000_000), {...node(first, first + 1), sibling: node(first + 1, first + 134_217_729)}];
		const drawings = [svg, proof.drawProof(path, section.clientWidth - 24)];
		section.append(...drawings);
		plot.drawPlot(svg, [0, 1, 2].map(index => ({time: 300 * index, rate: 1_200_000})), ["rate"], format.formatRate);
		const isClipped = text => {
			const [inner, outer] = [text, text.parentNode.querySelector(":scope.node > rect") ?? text.ownerSVGElement].map(e => e.getBoundingClientRect());
			return inner.left < outer.left - 0.5 || inner.right > outer.right + 0.5;
		};
		document.body.dataset.clipped = JSON.stringify([...document.querySelectorAll("svg text")].filter(isClipped).map(text => text.textContent));
		drawings.forEach(drawing => drawing.remove());
	})`)
	waitForCondition(t, "the labels are measured", func() bool { return tab.evaluateScript("document.body.dataset.clipped") != "undefined" })
	checkEqual(t, "clipped labels", tab.evaluateScript("document.body.dataset.clipped"), "[]")
	checkEqual(t, "overflow", tab.evaluateScript("document.documentElement.scrollWidth - document.documentElement.clientWidth"), "0")
}

func TestStatusPageAttributesNothingToTheWrongCA(t *testing.T) {
	t.Parallel()
	chromium, k := testutil.RequireProgram(t, "chromium"), startKeyChange(t)
	k.RetryRequests = true
	first := k.obtainFrom(oldCAID, k.NewSubscriber(t), "first.test")
	tab := openBrowserTab(t, chromium, k.StatusPageURL)

	t.Log("The issuer of a foreign certificate is its own.")
	foreignCA := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := foreignCA.NewLog(1)
	log.Append(foreignCA.NewEntry("foreign.test", time.Now()))
	formatIssuer := func(id string) []byte { return mtc.MarshalIssuerName(testutil.Must(mtc.ParseTrustAnchorID(id))) }
	der := bytes.Replace(log.BuildCertificate(0, mtc.Subtree{End: 1}, foreignCA.SelectSigners(0, 1, 2)), formatIssuer(oldCAID), formatIssuer("32473.9"), 1)
	tab.lookUp(string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der})), "Unknown", "foreign.test", "Issuer CA 32473.9")

	t.Log("With two CAs, a serial number needs a selected CA.")
	k.addReserves("")
	reloadNodes(t, k.Cluster, k.activateSecondCA()...)
	k.waitUntilSecondCACanIssue()
	tab.lookUp(formatSerial(first), "select the issuer")
	tab.lookUp(string(first.PEM), "Valid", "Issuer CA "+oldCAID)
	tab.waitForText("#identity a", oldCAID, newCAID)
	testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(k.StatusPageURL+"?ca="+oldCAID)))
	tab.lookUp(formatSerial(first), "Valid", "first.test", "serial number of CA "+oldCAID)
}

func TestStatusPageSendsNoKeyAndShowsWhatIsUnknown(t *testing.T) {
	t.Parallel()
	chromium := testutil.RequireProgram(t, "chromium")
	cluster := testcluster.Start(t, "--shards=1", ed25519Flag)
	cluster.RetryRequests = true
	issued := obtainCertificate(t, cluster.NewSubscriber(t), "site.test")
	tab := openBrowserTab(t, chromium, cluster.StatusPageURL)

	t.Log("A key without its PEM lines stays in the browser.")
	tab.evaluateScript(`(send => window.fetch = (url, options) => (window.sentText = (window.sentText ?? "") + (options?.body ?? ""), send(url, options)))(fetch)`)
	keyText := base64.StdEncoding.EncodeToString(testutil.Must(x509.MarshalPKCS8PrivateKey(issued.Key)))
	tab.lookUp(string(issued.PEM)+keyText, "Valid")
	tab.lookUp(string(issued.PEM[:200])+keyText, "was not sent")
	tab.lookUp(keyText[:44], "was not sent")
	if sent := tab.evaluateScript("sentText"); strings.Contains(sent, keyText[:44]) || !strings.Contains(sent, "BEGIN CERTIFICATE") {
		t.Errorf("the page has sent %q, expected only the certificate", sent)
	}

	t.Log("A new leader does not know the sizes of the mirrors that do not respond.")
	cluster.RunCommand("admin", "incident", "create", "--config", cluster.GetNode("sequencer-1").ConfigFile, "--name", "drill", "--method", "dns-01")
	tab.waitForText("#incidents", "Incident drill")
	mirrors, leader := []string{"mirror-1", "mirror-2", "mirror-3"}, cluster.WaitForLeader("sequencer")
	cluster.SignalNodes(syscall.SIGSTOP, mirrors...)
	defer cluster.SignalNodes(syscall.SIGCONT, mirrors...)
	cluster.KillNodes(leader)
	tab.waitForText("#mirrors tr:first-child", "unknown unknown")

	t.Log("Without a leader, the incidents stay, and a new page says that they are unknown.")
	cluster.KillNodes(slices.DeleteFunc(cluster.ListNames(config.RoleSequencer), func(name string) bool { return name == leader })...)
	tab.waitForText("#incident-error:not([hidden]), #incidents:not([hidden])", "may be outdated", "Incident drill")
	testutil.RequireNoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(cluster.StatusPageURL)))
	tab.waitForText("#incident-error:not([hidden])", "Whether there are incidents is unknown")
}

// A width changes before the resize event, or without one when a scroll bar appears.
func TestPlotFitsItsWidthBeforeItIsRedrawn(t *testing.T) {
	t.Parallel()
	chromium := testutil.RequireProgram(t, "chromium")
	tab := openBrowserTab(t, chromium, testcluster.Start(t, "--shards=1", ed25519Flag).StatusPageURL)
	tab.waitForText("#rate-plot", "No certificate")
	checkEqual(t, "clipped labels", tab.evaluateScript(`(svg => {
		svg.style.width = "200px";
		return [...svg.querySelectorAll("text")].filter(text => text.getBoundingClientRect().right > svg.getBoundingClientRect().right + 0.5).length;
	})(document.getElementById("rate-plot"))`), "0")
}
