package acmeclient

import (
	"encoding/json/v2"
	"reflect"
	"testing"

	"heliotrope.example/mtca/internal/acme"
)

const (
	plainChallenge = `{"type":"http-01","url":"https://ca.test/c","status":"valid","token":"t","validated":"2027-01-08T12:00:00Z",` +
		`"accounturi":"a","issuer-domain-names":["b"],"issuerDomainNames":["c","d"]}`
	plainAuthorization = `{"status":"pending","expires":"2027-01-08T12:00:00Z","identifier":{"type":"dns","value":"a.test"},` +
		`"challenges":[` + plainChallenge + `,{"type":"dns-01"}]}`
	plainOrder = `{"status":"valid","expires":"2027-01-08T12:00:00Z","identifiers":[{"type":"dns","value":"a.test"}],"profile":"p",` +
		`"replaces":"r","authorizations":["a","b"],"finalize":"f","certificate":"c"}`
)

func TestUsualObjectsNeedNoReflection(t *testing.T) {
	for body, result := range map[string]any{plainChallenge: &acme.Challenge{}, plainAuthorization: &acme.Authorization{}, plainOrder: &acme.Order{}} {
		if !tryPlainDecoding([]byte(body), result) {
			t.Errorf("%s was left to package json", body)
		}
	}
}

func FuzzDecodeResponse(f *testing.F) {
	for _, body := range []string{
		plainChallenge, plainAuthorization, plainOrder, plainOrder + "}", `{"status":"a","status":"b"}`, `{"status":"\u0061"}`, `{"status":null}`,
		`{"authorizations":[]}`, `{"authorizations":["a",]}`, `{"status":"a",}`, `{"expires":"2027-01-08T1:00:00.0Z"}`, `{"status":"a","error":{"type":"b"}}`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		compareDecoders[acme.Challenge](t, plainChallenge, body)
		compareDecoders[acme.Authorization](t, plainAuthorization, body)
		compareDecoders[acme.Order](t, plainOrder, body)
	})
}

// compareDecoders decodes body into a zero value, and into the result of earlierBody.
func compareDecoders[Object any](t *testing.T, earlierBody string, body []byte) {
	for _, initial := range []string{"{}", earlierBody} {
		var actual, expected Object
		for _, result := range []*Object{&actual, &expected} {
			if err := json.Unmarshal([]byte(initial), result); err != nil {
				t.Fatal(err)
			}
		}
		actualErr, expectedErr := decodeResponse(body, &actual), json.Unmarshal(body, &expected)
		if (actualErr == nil) != (expectedErr == nil) || expectedErr == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q decodes as %+v with error %v, expected %+v with error %v", body, actual, actualErr, expected, expectedErr)
		}
	}
}
