package tlsproxy

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// hostSet contains the site's names as a certificate does, to match them by the same rules.
type hostSet struct{ names x509.Certificate }

func newHostSet(names []string) *hostSet {
	hosts := new(hostSet)
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			hosts.names.IPAddresses = append(hosts.names.IPAddresses, address)
		} else {
			hosts.names.DNSNames = append(hosts.names.DNSNames, name)
		}
	}
	return hosts
}

func getHostname(request *http.Request) string { return (&url.URL{Host: request.Host}).Hostname() }

// restrictHandler passes on only the requests for a name of the site or for the address that the client connected to,
// because upstreams build links from Host.
func (h *hostSet) restrictHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Opaque != "" { // It would become the whole target, which may name any host.
			http.Error(writer, "the request target is neither a path nor a URL with a host", http.StatusBadRequest)
			return
		}
		host, local := getHostname(request), request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		if h.names.VerifyHostname(host) != nil && !local.IP.Equal(net.ParseIP(host)) {
			http.Error(writer, fmt.Sprintf("this server has no site %.300q", host), http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// newRedirector returns a handler that redirects to the same URL with HTTPS on port.
func newRedirector(port int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		target := *request.URL
		target.RawPath = escapeRawPath(target.RawPath)
		target.Scheme, target.Host = "https", strings.TrimSuffix(net.JoinHostPort(getHostname(request), strconv.Itoa(port)), ":443")
		http.Redirect(writer, request, target.String(), http.StatusPermanentRedirect)
	})
}

// challengeServer is an acmeclient.Solver that solves http-01, and passes all other requests to next.
type challengeServer struct {
	next      http.Handler
	responses sync.Map // from path to key authorization
}

func (*challengeServer) ChallengeType() acme.ChallengeType { return acme.ChallengeHTTP01 }

func (s *challengeServer) Present(_ context.Context, _ acme.Identifier, token, keyAuthorization string) (func(), error) {
	path := acmeclient.HTTP01PathPrefix + token
	s.responses.Store(path, keyAuthorization)
	return func() { s.responses.Delete(path) }, nil
}

func (s *challengeServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if response, found := s.responses.Load(request.URL.Path); found {
		_, _ = io.WriteString(writer, response.(string))
		return
	}
	s.next.ServeHTTP(writer, request)
}
