package httpsserver

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/net/http2"

	"heliotrope.example/mtca/internal/testutil"
)

// isClosedWithin reports whether conn ends within timeout.
func isClosedWithin(conn net.Conn, timeout time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// newRecordSealer returns a function that encrypts a client's next TLS 1.3 record (RFC 8446, Sections 5.2 and 7.3).
func newRecordSealer(suite uint16, keyLog []byte) func(contentType byte, content []byte) []byte {
	secret := testutil.Must(hex.DecodeString(string(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindSubmatch(keyLog)[1])))
	expand := func(label string, size byte) []byte {
		label = "tls13 " + label
		return testutil.Must(hkdf.Expand(sha256.New, secret, string([]byte{0, size, byte(len(label))})+label+"\x00", int(size)))
	}
	aead := testutil.Must(cipher.NewGCM(testutil.Must(aes.NewCipher(expand("key", 16)))))
	if suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		aead = testutil.Must(chacha20poly1305.New(expand("key", 32)))
	}
	var sequence byte
	return func(contentType byte, content []byte) []byte {
		nonce := expand("iv", 12)
		nonce[11] ^= sequence
		sequence++
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+1+aead.Overhead()))
		return aead.Seal(bytes.Clone(header), nonce, append(bytes.Clone(content), contentType), header)
	}
}

func TestLongTLSMessageAfterTheHandshakeCountsAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const typeHandshake, typeApplicationData, typeCertificate = 22, 23, 11
	server, keyLog := startConfiguredServer(t, Config{Handler: echoRequest, MaxConnectionCount: 10, MaxBufferedBytes: 128 << 10}), new(bytes.Buffer)
	config := server.clientTLS.Clone()
	config.NextProtos, config.KeyLogWriter = []string{"h2"}, keyLog
	conn := testutil.Must(tls.Dial("tcp", server.address, config))
	defer conn.NetConn().Close()
	seal := newRecordSealer(conn.ConnectionState().CipherSuite, keyLog.Bytes())
	var frames bytes.Buffer
	testutil.RequireNoError(t, http2.NewFramer(&frames, nil).WriteSettings())
	testutil.Must(conn.NetConn().Write(seal(typeApplicationData, append([]byte(http2.ClientPreface), frames.Bytes()...))))
	client := &frameClient{http2.NewFramer(nil, conn), t, conn}
	for !readFrame[*http2.SettingsFrame](client).IsAck() { // It shows that the server accepts these records.
	}
	records := seal(typeHandshake, []byte{typeCertificate, 4, 0, 0})
	for range 50 {
		records = append(records, seal(typeHandshake, make([]byte, 4096))...)
	}
	_, _ = conn.NetConn().Write(records) // The server may reset the connection first.
	if !isClosedWithin(conn, clientTimeout) {
		t.Error("the server keeps 200 KiB of an incomplete handshake message, beyond MaxBufferedBytes")
	}
}

// writeIncompleteHeader sends a field that spans frameCount frames, without the end of the header block.
func (c *frameClient) writeIncompleteHeader(frameCount int) {
	// A literal name of 1 byte, and a value of 32,766 bytes (RFC 7541, Section 6.2.2).
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0, 1, 'a', 0x7f, 0xff, 0xfe, 1}})
	for range frameCount {
		_ = c.WriteContinuation(1, false, bytes.Repeat([]byte("x"), 1024)) // The server may have closed the connection.
	}
}

func TestIncompleteHeaderBlockTimesOut(t *testing.T) {
	t.Parallel()
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	client.writeIncompleteHeader(1)
	if !isClosedWithin(client.conn, clientTimeout) {
		t.Errorf("the connection is open after %v, expected a timeout after %v", clientTimeout, frameTimeout)
	}
}

func TestHeaderBuffersOfIdleConnectionsShareTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const connectionCount, maxOpenCount = 40, 16
	server := startConfiguredServer(t, Config{Handler: echoRequest, MaxConnectionCount: 100, MaxBufferedBytes: maxOpenCount * 48 << 10})
	for range connectionCount {
		client := server.dialHTTP2(t)
		client.writeIncompleteHeader(31)
		_ = client.WriteContinuation(1, true, bytes.Repeat([]byte("x"), 32766-31*1024))
	}
	testutil.WaitUntil(t, clientTimeout, func() error {
		if server.listener.CountConnections() > maxOpenCount {
			return errors.New("the connections keep more header buffers than MaxBufferedBytes")
		}
		return nil
	})
}
