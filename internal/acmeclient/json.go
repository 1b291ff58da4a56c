package acmeclient

import (
	"encoding/json/v2"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// encodePayload is json.Marshal, without reflection for the payloads of an order.
func encodePayload(payload any) ([]byte, error) {
	switch payload := payload.(type) {
	case struct{}:
		return []byte("{}"), nil
	case *acme.OrderRequest:
		return payload.AppendJSON(make([]byte, 0, 128)), nil
	case *acme.FinalizeRequest:
		return payload.AppendJSON(make([]byte, 0, len(payload.CSR)+len(`{"csr":""}`))), nil
	}
	return json.Marshal(payload)
}

// decodeResponse is json.Unmarshal, which takes 8% of the load generator's CPU time for the objects of an order.
func decodeResponse(body []byte, result any) error {
	if tryPlainDecoding(body, result) {
		return nil
	}
	return json.Unmarshal(body, result)
}

// tryPlainDecoding decodes an order, authorization or challenge that is printable ASCII without escape sequences, white
// space and unusual members. If it returns false, it has changed only fields that json.Unmarshal overwrites.
func tryPlainDecoding(body []byte, result any) bool {
	for _, character := range body {
		if character-' ' > '~'-' ' || character == '\\' {
			return false
		}
	}
	d, isDecoded := plainDecoder{string(body)}, false
	switch result := result.(type) {
	case *acme.Order:
		isDecoded = d.readOrder(result)
	case *acme.Authorization:
		isDecoded = d.readAuthorization(result)
	case *acme.Challenge:
		isDecoded = d.readChallenge(result)
	}
	return isDecoded && d.text == ""
}

// plainDecoder holds the remaining input. Its methods report whether they have read a value.
type plainDecoder struct{ text string }

func (d *plainDecoder) readOrder(order *acme.Order) bool {
	return d.readObject(func(name string) bool {
		switch name {
		case "status":
			return readString(d, &order.Status)
		case "expires":
			return d.readTime(&order.Expires)
		case "identifiers":
			return readArray(d, &order.Identifiers, d.readIdentifier)
		case "profile":
			return readString(d, &order.Profile)
		case "replaces":
			return readString(d, &order.Replaces)
		case "authorizations":
			return readArray(d, &order.Authorizations, func(url *string) bool { return readString(d, url) })
		case "finalize":
			return readString(d, &order.Finalize)
		}
		return name == "certificate" && readString(d, &order.Certificate)
	})
}

func (d *plainDecoder) readAuthorization(authorization *acme.Authorization) bool {
	return d.readObject(func(name string) bool {
		switch name {
		case "status":
			return readString(d, &authorization.Status)
		case "expires":
			return d.readTime(&authorization.Expires)
		case "identifier":
			return d.readIdentifier(&authorization.Identifier)
		case "challenges":
			authorization.Challenges = slices.Grow(authorization.Challenges[:0], strings.Count(d.text, `"url":`))
			return readArray(d, &authorization.Challenges, d.readChallenge)
		}
		return false
	})
}

func (d *plainDecoder) readChallenge(challenge *acme.Challenge) bool {
	readName := func(name *string) bool { return readString(d, name) }
	return d.readObject(func(name string) bool {
		switch name {
		case "type":
			return readString(d, &challenge.Type)
		case "url":
			return readString(d, &challenge.URL)
		case "status":
			return readString(d, &challenge.Status)
		case "token":
			return readString(d, &challenge.Token)
		case "accounturi":
			return readString(d, &challenge.AccountURI)
		case "issuer-domain-names":
			return readArray(d, &challenge.URIIssuerNames, readName)
		case "issuerDomainNames":
			return readArray(d, &challenge.IssuerDomainNames, readName)
		}
		return name == "validated" && d.readTime(&challenge.Validated)
	})
}

func (d *plainDecoder) readIdentifier(identifier *acme.Identifier) bool {
	return d.readObject(func(name string) bool {
		return name == "type" && readString(d, &identifier.Type) || name == "value" && readString(d, &identifier.Value)
	})
}

// readObject reads at least one member, and refuses a repeated name.
func (d *plainDecoder) readObject(readValue func(name string) bool) bool {
	names := make([]string, 0, 8)
	for separator := byte('{'); d.skipCharacter(separator); separator = ',' {
		var name string
		if !readString(d, &name) || slices.Contains(names, name) || !d.skipCharacter(':') || !readValue(name) {
			return false
		}
		names = append(names, name)
	}
	return len(names) > 0 && d.skipCharacter('}')
}

// readArray reads at least one element.
func readArray[Element any](d *plainDecoder, array *[]Element, readElement func(*Element) bool) bool {
	var zero Element
	*array = (*array)[:0]
	for separator := byte('['); d.skipCharacter(separator); separator = ',' {
		if *array = append(*array, zero); !readElement(&(*array)[len(*array)-1]) {
			return false
		}
	}
	return len(*array) > 0 && d.skipCharacter(']')
}

func readString[Text ~string](d *plainDecoder, result *Text) bool {
	if !d.skipCharacter('"') {
		return false
	}
	value, remaining, isComplete := strings.Cut(d.text, `"`)
	*result, d.text = Text(value), remaining
	return isComplete
}

// readTime reads whole seconds in UTC, for which time.Parse is as strict as package json.
func (d *plainDecoder) readTime(result *time.Time) bool {
	var text string
	if !readString(d, &text) || len(text) != len("2006-01-02T15:04:05Z") {
		return false
	}
	parsed, err := time.Parse(time.RFC3339, text)
	*result = parsed
	return err == nil
}

func (d *plainDecoder) skipCharacter(expected byte) bool {
	if d.text == "" || d.text[0] != expected {
		return false
	}
	d.text = d.text[1:]
	return true
}
