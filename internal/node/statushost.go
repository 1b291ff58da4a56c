package node

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// restrictHosts refuses a request for a DNS name other than localhost and those in addresses. The owner of any other name could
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
