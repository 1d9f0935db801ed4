package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The decoder's complaints speak of Go types, and are put in the file's terms.
var (
	unknownField = regexp.MustCompile(`^line (\d+): field (.*) not found in type config\.(\w+)$`)
	wrongType    = regexp.MustCompile(`^line (\d+): cannot unmarshal .* into (\S+)$`)
)

// decodeYAML fills v from a file of one document, refusing unknown fields.
func decodeYAML(data []byte, v any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(v)
	var typeErr *yaml.TypeError
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty; see docs/configuration.md for an example")
	case errors.As(err, &typeErr) && len(typeErr.Errors) > 0:
		return errors.New(explain(typeErr.Errors[0], data, reflect.TypeOf(v)))
	case err != nil:
		return fmt.Errorf("%w; correct the syntax there", err)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.New("there is more than one document; remove all from the second --- onwards")
	}
	return nil
}

func explain(complaint string, data []byte, root reflect.Type) string {
	if m := unknownField.FindStringSubmatch(complaint); m != nil {
		return fmt.Sprintf("line %s: %s: unknown field; use one of %s", m[1], m[2], strings.Join(fieldsOf(root, m[3]), ", "))
	}
	if m := wrongType.FindStringSubmatch(complaint); m != nil {
		return fmt.Sprintf("line %s: %s: wrong kind of value; give %s", m[1], lineOf(data, m[1]), kindOf(m[2]))
	}
	return complaint
}

func lineOf(data []byte, number string) string {
	n := 0
	for line := range bytes.Lines(data) {
		n++
		if fmt.Sprint(n) == number {
			return fmt.Sprintf("%.80q", bytes.TrimSpace(line))
		}
	}
	return "?"
}

func kindOf(goType string) string {
	switch {
	case goType == "int":
		return "a whole number"
	case goType == "float64":
		return "a number"
	case goType == "string":
		return "one word or a quoted string"
	case strings.HasPrefix(goType, "[]"):
		return "a list"
	}
	return "fields, as in {key: value}"
}

// fieldsOf lists the keys of the struct with the given name, found within t.
func fieldsOf(t reflect.Type, name string) []string {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	var keys []string
	for field := range t.Fields() {
		if strings.EqualFold(t.Name(), name) {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			keys = append(keys, key)
		} else if inner := fieldsOf(field.Type, name); inner != nil {
			return inner
		}
	}
	return keys
}

// encodeYAML is for this package's plain types, which cannot fail to encode.
func encodeYAML(comment string, v any) []byte {
	out := bytes.NewBufferString("# " + comment + "\n")
	encoder := yaml.NewEncoder(out)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(v), encoder.Close()); err != nil {
		panic("config: " + err.Error())
	}
	return out.Bytes()
}
