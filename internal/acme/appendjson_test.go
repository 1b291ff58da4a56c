package acme

import (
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
	for _, object := range []interface{ AppendJSON([]byte) []byte }{new(Order), new(Authorization), new(Challenge), new(OrderRequest), new(FinalizeRequest)} {
		for range 2 { // empty, then filled
			expected, err := json.Marshal(object)
			if actual := object.AppendJSON([]byte("prefix")); err != nil || string(actual) != "prefix"+string(expected) {
				t.Errorf("%T gives\n%s\nexpected\n%s\nerror %v", object, actual, expected, err)
			}
			fillValue(reflect.ValueOf(object).Elem())
		}
	}
}
