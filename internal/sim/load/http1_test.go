package load

import (
	"bufio"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"heliotrope.example/mtca/internal/acmeclient"
)

func TestEveryFormOfAResponseGivesTheSameResult(t *testing.T) {
	const head = "HTTP/1.1 201 Created\r\nReplay-Nonce: n\r\nLink: <i>;rel=index\r\nLink: <a>;rel=alternate\r\nLocation: l\r\nRetry-After: 1\r\n"
	expected := acmeclient.Response{StatusCode: 201, Nonce: "n", Location: "l", RetryAfter: "1", Links: []string{"<a>;rel=alternate"}, Body: []byte("body")}
	for _, ending := range []string{
		"Content-Length: 4\r\n\r\nbody", "content-length:4\r\n\r\nbody", "Content-Length: 4\r\nConnection: close\r\n\r\nbody",
		"Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n",
	} {
		for _, input := range []io.Reader{strings.NewReader(head + ending), iotest.OneByteReader(strings.NewReader(head + ending))} {
			var actual http1Response
			reader := bufio.NewReader(input)
			_, _ = reader.Peek(1)
			err := actual.read(reader, http.MethodPost)
			if err != nil || !reflect.DeepEqual(actual.Response, expected) || actual.closesConnection != strings.Contains(ending, "close") {
				t.Errorf("%q gives %+v, error %v", ending, actual, err)
			}
		}
	}
}

func TestChallengeRequestMayArriveInParts(t *testing.T) {
	input := iotest.OneByteReader(strings.NewReader("GET /a/b HTTP/1.1\r\nAccept: */*\r\nhost: a.test:80\r\nConnection: close\r\n\r\n"))
	if request := readChallengeRequest(input, make([]byte, 100)); request != (challengeRequest{"a.test", "/a/b", true}) {
		t.Errorf("the request is %+v", request)
	}
}

func FuzzHTTP1Messages(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
	f.Add("GET / HTTP/1.1\r\nHost: a.test\r\n\r\n")
	f.Fuzz(func(t *testing.T, message string) {
		var response http1Response
		reader := bufio.NewReader(strings.NewReader(message))
		if _, _ = reader.Peek(1); response.read(reader, http.MethodPost) == nil && len(response.Body) >= len(message) {
			t.Errorf("%q has the body %q", message, response.Body)
		}
		if request := readChallengeRequest(strings.NewReader(message), make([]byte, 64)); request.host != "" && !strings.HasPrefix(message, "GET "+request.target) {
			t.Errorf("%q has the target %q", message, request.target)
		}
	})
}
