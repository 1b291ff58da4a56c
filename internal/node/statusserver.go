package node

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/telemetry"
)

// serveStatus starts the server of the status address.
func (n *node) serveStatus() *http.Server {
	n.registerMetrics()
	mux := telemetry.NewMux(n.registry)
	mux.HandleFunc("POST "+admin.PathPrefix, n.serveAdmin)
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		n.writeJSON(writer, n.getStatus())
	})
	mux.HandleFunc("GET /cluster", func(writer http.ResponseWriter, _ *http.Request) {
		n.writeJSON(writer, n.collectClusterStatus())
	})
	// Load balancers and orchestrators read the status code, which /status does not vary.
	mux.HandleFunc("GET /ready", func(writer http.ResponseWriter, _ *http.Request) {
		if status := n.getStatus(); !status.Ready {
			http.Error(writer, status.Reason, http.StatusServiceUnavailable)
		}
	})
	n.registerStatusPage(mux)
	server := n.listeners.NewHTTPServer(restrictHosts(mux, n.config.Listen.Status, n.config.Member.Address))
	n.listeners.RunServer("status", func() error { return server.Serve(n.listeners.Status) })
	return server
}

// serveAdmin leaves an excluded node only the reload, with which a node that moved takes its new certificate.
func (n *node) serveAdmin(writer http.ResponseWriter, request *http.Request) {
	if err := n.network.Membership.CheckOwnMembership(); err != nil && strings.TrimPrefix(request.URL.Path, admin.PathPrefix) != string(nodeapi.Reload) {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	n.admin.ServeHTTP(writer, request)
}

func (n *node) writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	if err := json.MarshalWrite(writer, value, jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true)); err != nil {
		n.logger.Warn("writing the status failed", "error", err)
	}
}

// restrictHosts rejects a request for a DNS name other than localhost and those in addresses. The owner of any other name could
// point it at this node, and so let a web page read the status through an operator's browser (DNS rebinding).
func restrictHosts(handler http.Handler, addresses ...string) http.Handler {
	getHost := func(address string) string {
		return strings.TrimSuffix(strings.ToLower((&url.URL{Host: address}).Hostname()), ".")
	}
	allowed := []string{"localhost"}
	for _, address := range addresses {
		allowed = append(allowed, getHost(address))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := getHost(request.Host)
		// Health checks of load balancers send the name of the public site.
		if _, err := netip.ParseAddr(host); err != nil && host != "" && !slices.Contains(allowed, host) && request.URL.Path != "/ready" {
			http.Error(writer, fmt.Sprintf("the host is %.253q, expected an IP address, localhost or a name from this node's configuration", host), http.StatusMisdirectedRequest)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
