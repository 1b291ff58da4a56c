package acme

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"testing"
	"time"
)

func FuzzAppendJSONAgreesWithMarshal(f *testing.F) {
	f.Add(`","status":"valid`, "\xff\x00\u2028</", int64(1_800_000_000_500_000_000), int8(4))
	f.Add("", "a", int64(0), int8(0))
	f.Fuzz(func(t *testing.T, first, second string, nanoseconds int64, zoneQuarters int8) {
		instant := time.Unix(0, nanoseconds).In(time.FixedZone("", int(zoneQuarters%56)*15*60))
		identifier, problem, list := Identifier{IdentifierType(first), second}, NewProblem(Malformed, "%s", first), []string{first, second}
		challenge := Challenge{
			Type: ChallengeType(first), URL: second, Status: Status(first), Token: second, Validated: instant, Error: problem,
			AccountURI: first, URIIssuerNames: list[:len(first)%3], IssuerDomainNames: list[:len(second)%3],
		}
		for _, object := range []interface{ AppendJSON([]byte) []byte }{
			&challenge,
			&Authorization{Status: Status(second), Expires: instant, Identifier: identifier, Wildcard: zoneQuarters > 0, Challenges: []Challenge{challenge, {}}},
			&Order{
				Status: Status(first), Expires: instant, Identifiers: []Identifier{identifier, {}}, Profile: first, Replaces: second, Error: problem,
				Authorizations: list[:len(first)%3], Finalize: first, Certificate: second,
			},
		} {
			expected, err := json.Marshal(object, jsontext.AllowInvalidUTF8(true))
			if actual := object.AppendJSON(nil); err != nil || string(actual) != string(expected) {
				t.Errorf("%T gives\n%s\nexpected\n%s\nerror %v", object, actual, expected, err)
			}
		}
	})
}
