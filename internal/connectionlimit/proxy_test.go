package connectionlimit

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/pires/go-proxyproto"

	"heliotrope.example/mtca/internal/testutil"
)

const proxyAddress = "127.0.0.2"

func encodeProxyHeader(version byte, source string) []byte {
	address := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(source))
	return testutil.Must(proxyproto.HeaderProxyFromAddrs(version, address, address).Format())
}

func startProxyListener(t *testing.T) *Listener {
	inner := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	listener := NewListener(NewProxyListener(inner, []netip.Prefix{netip.MustParsePrefix(proxyAddress + "/32")}, slog.New(slog.DiscardHandler)), 100)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestOnlyAListedProxySetsTheClientAddress(t *testing.T) {
	listener, header := startProxyListener(t), encodeProxyHeader(2, "192.0.2.7:1000")
	dialFrom(t, listener, proxyAddress, header[:20]) // An incomplete header delays nobody.
	for _, test := range []struct {
		peer            string
		header          []byte
		expectedAddress string
		expectedData    string
	}{
		{proxyAddress, header, "192.0.2.7", "data"},
		{proxyAddress, encodeProxyHeader(2, "[2001:db8::7]:1000"), "2001:db8::7", "data"},
		{proxyAddress, testutil.Must((&proxyproto.Header{Version: 2, Command: proxyproto.LOCAL}).Format()), proxyAddress, "data"},
		{"127.0.0.3", header, "127.0.0.3", string(header) + "data"},
	} {
		client := dialFrom(t, listener, test.peer, append(bytes.Clone(test.header), "data"...))
		testutil.RequireNoError(t, client.(*net.TCPConn).CloseWrite())
		accepted := Unwrap(testutil.Must(listener.Accept()))
		address, data := GetAddress(accepted).String(), string(testutil.Must(io.ReadAll(accepted)))
		if address != test.expectedAddress || data != test.expectedData {
			t.Errorf("address is %s and data %q, expected %s and %q", address, data, test.expectedAddress, test.expectedData)
		}
		testutil.RequireNoError(t, errors.Join(accepted.CloseWrite(), accepted.Close()))
	}
}

func TestListedProxyNeedsAVersion2Header(t *testing.T) {
	listener := startProxyListener(t)
	for _, data := range [][]byte{[]byte("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), encodeProxyHeader(1, "192.0.2.7:1000")} {
		if _, err := dialFrom(t, listener, proxyAddress, data).Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("reading after %q returned %v, expected the end of the connection", data, err)
		}
	}
}

func FuzzReadProxyHeader(f *testing.F) {
	f.Add(append(encodeProxyHeader(2, "192.0.2.7:1000"), "data"...))
	f.Add(encodeProxyHeader(2, "[2001:db8::7]:1000"))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		source, err := readProxyHeader(reader, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return
		}
		expectedSize := proxyPrefixSize + int(data[14])<<8 + int(data[15])
		if size := len(data) - reader.Len(); size != expectedSize || !source.(*net.TCPAddr).AddrPort().IsValid() {
			t.Fatalf("read %d bytes and the address %v, expected %d bytes and a valid address", size, source, expectedSize)
		}
	})
}
