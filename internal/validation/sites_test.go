package validation

import (
	"compress/gzip"
	"compress/zlib"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mldsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

func compressText[W io.WriteCloser](newWriter func(io.Writer) W, text string) string {
	var compressed strings.Builder
	writer := newWriter(&compressed)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return compressed.String()
}

func formatEncodedResponse(coding, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Encoding: %s\r\n\r\n%s", coding, body)
}

func TestHTTPCodingsAndWhiteSpace(t *testing.T) {
	compressed := compressText(gzip.NewWriter, testKeyAuthorization+"\n")
	for name, test := range map[string]struct{ response, expectedDetail string }{
		"gzip":                {formatEncodedResponse("gzip", compressed), ""},
		"x-gzip":              {formatEncodedResponse("X-GZip", compressed), ""},
		"deflate":             {formatEncodedResponse("deflate", compressText(zlib.NewWriter, testKeyAuthorization)), ""},
		"coding not applied":  {formatEncodedResponse("gzip", testKeyAuthorization), ""},
		"charset as a coding": {formatEncodedResponse("UTF-8", testKeyAuthorization), ""},
		"chunked gzip": {fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n",
			len(compressed), compressed), ""},
		"control white space": {formatResponse(200, testKeyAuthorization+"\v\f"), ""},
		"Unicode white space": {formatResponse(200, testKeyAuthorization+"\u0085\u00a0\u2028\u3000"), ""},
		"bare line feeds":     {"HTTP/1.1 200\nServer: a\n\n" + testKeyAuthorization, ""},
		"other text in gzip":  {formatEncodedResponse("gzip", compressText(gzip.NewWriter, "other")), `"other"`},
		"large text in gzip":  {formatEncodedResponse("gzip", compressText(gzip.NewWriter, testKeyAuthorization+strings.Repeat(" ", 500_000))), "more than 1024"},
		"truncated gzip":      {formatEncodedResponse("gzip", compressed[:len(compressed)-1]), "Content-Encoding"},
		"unsupported coding":  {formatEncodedResponse("br", "\x0b\x2b"), `Content-Encoding "br"`},
		"trailing NUL":        {formatResponse(200, testKeyAuthorization+"\x00"), `\x00`},
	} {
		t.Run(name, func(t *testing.T) {
			_, problem := newFixture(t, Config{HTTPPort: serveResponse(t, test.response)}).validate(acme.ChallengeHTTP01, "a.test")
			if test.expectedDetail == "" {
				checkProblem(t, problem, "", "")
			} else {
				checkProblem(t, problem, acme.Unauthorized, test.expectedDetail)
			}
		})
	}
}

func TestRelativeRedirectsCannotGrowTheURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(request.RequestURI) > maxRedirectURLSize {
			t.Errorf("the request's URL has %d bytes", len(request.RequestURI))
		}
		writer.Header().Set("Location", strings.Repeat("a", 1500)+"/")
		writer.WriteHeader(http.StatusFound)
	}))
	defer server.Close()
	_, problem := newFixture(t, Config{HTTPPort: getPort(server.Listener)}).validate(acme.ChallengeHTTP01, "a.test")
	if checkProblem(t, problem, acme.Connection, "more than 2000"); len(problem.Detail) > 1024 {
		t.Errorf("the problem's detail has %d bytes", len(problem.Detail))
	}
}

func createSiteCertificate(key crypto.Signer) tls.Certificate {
	template := &x509.Certificate{DNSNames: []string{"other.test"}} // expired, too
	der := testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// rejectLikeOpenSSL fails the handshake of a client that sends signature_algorithms_cert.
func rejectLikeOpenSSL(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.Extensions, 50) {
		return nil, errors.New("no suitable signature algorithm")
	}
	return nil, nil
}

func TestRedirectToHTTPSServers(t *testing.T) {
	for name, change := range map[string]func(*tls.Config){
		"no signature_algorithms_cert": func(config *tls.Config) { config.GetConfigForClient = rejectLikeOpenSSL },
		"the same with TLS 1.2": func(config *tls.Config) {
			config.GetConfigForClient, config.MaxVersion = rejectLikeOpenSSL, tls.VersionTLS12
		},
		"the same with HelloRetryRequest": func(config *tls.Config) {
			config.GetConfigForClient, config.CurvePreferences = rejectLikeOpenSSL, []tls.CurveID{tls.CurveP384}
		},
		"the same with a certificate request": func(config *tls.Config) {
			config.GetConfigForClient, config.ClientAuth = rejectLikeOpenSSL, tls.RequestClientCert
		},
		"ML-DSA key": func(config *tls.Config) {
			config.Certificates[0] = createSiteCertificate(testutil.Must(mldsa.GenerateKey(mldsa.MLDSA44())))
		},
		"group of crypto/tls only": func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.SecP384r1MLKEM1024} },
		"negative serial number": func(config *tls.Config) {
			const serialOffset = 15 // two long SEQUENCE headers at most, the version, and the INTEGER header
			der := config.Certificates[0].Certificate[0]
			der[strings.Index(string(der[:serialOffset]), "\x02\x01\x02\x02")+5] = 0x81
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(writer, testKeyAuthorization)
			}))
			server.TLS = &tls.Config{Certificates: []tls.Certificate{createSiteCertificate(testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))}}
			server.StartTLS()
			defer server.Close()
			change(server.TLS)
			for _, host := range []string{"a.test", "127.0.0.1"} {
				port := serveResponse(t, "HTTP/1.1 301 Moved\r\nLocation: https://"+host+"/\r\n\r\n")
				_, problem := newFixture(t, Config{HTTPPort: port, TLSPort: getPort(server.Listener)}).validate(acme.ChallengeHTTP01, "a.test")
				checkProblem(t, problem, "", "")
			}
		})
	}
}

func TestTLSALPNSendsNoCertificateAlgorithms(t *testing.T) {
	responder := newALPNResponder()
	responder.config.GetConfigForClient = rejectLikeOpenSSL
	_, problem := newFixture(t, Config{TLSPort: responder.serve(t)}).validate(acme.ChallengeTLSALPN01, "a.test")
	checkProblem(t, problem, "", "")
}

func TestRejectedHandshakeNamesTheCauses(t *testing.T) {
	port := serveConnections(t, func(conn net.Conn) {
		_, _ = io.WriteString(conn, "\x15\x03\x03\x00\x02\x02\x28") // a fatal handshake_failure alert
		_, _ = io.Copy(io.Discard, conn)
	})
	_, problem := newFixture(t, Config{TLSPort: port}).validate(acme.ChallengeTLSALPN01, "a.test")
	checkProblem(t, problem, acme.TLS, "needs an ECDSA or RSA key")
}
