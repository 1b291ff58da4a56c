package acme

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"reflect"
	"testing"
	"time"
)

// fillValue sets every field, at any depth.
func fillValue(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(1_800_000_000, 0).UTC()
	case **Problem:
		*target = NewProblem(Malformed, "detail")
	case *bool:
		*target = true
	default:
		switch value.Kind() {
		case reflect.Struct:
			for index := range value.NumField() {
				fillValue(value.Field(index))
			}
		case reflect.Slice:
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
			fillValue(value.Index(0))
		default:
			value.SetString("<\"é\\\n" + value.Type().Name())
		}
	}
}

func TestAppendJSONEqualsMarshal(t *testing.T) {
	for _, object := range []interface{ AppendJSON([]byte) []byte }{new(Order), new(Authorization), new(Challenge), new(RenewalInfo)} {
		for range 2 { // empty, then filled
			expected, err := json.Marshal(object)
			if actual := object.AppendJSON([]byte("prefix")); err != nil || string(actual) != "prefix"+string(expected) {
				t.Errorf("%T gives\n%s\nexpected\n%s\nerror %v", object, actual, expected, err)
			}
			fillValue(reflect.ValueOf(object).Elem())
		}
	}
}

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
