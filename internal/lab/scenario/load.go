package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/braid-net/braid/scenarios"
)

// Default names the scenario that the lab runs when it is given none.
const Default = "larkspur"

// Names lists the embedded scenarios.
func Names() []string {
	names, _ := fs.Glob(scenarios.Files, "*.json") // fails only on a bad pattern
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".json")
	}
	return names
}

// Load reads the file at path or, if there is none, the embedded scenario of
// that name, with or without ".json".
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		data, err = scenarios.Files.ReadFile(strings.TrimSuffix(path, ".json") + ".json")
		if err != nil {
			return nil, fmt.Errorf("%s: no such scenario; give a file's path or one of: %s", path, strings.Join(Names(), ", "))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes and validates a scenario. Its errors name the file, the field
// and the fix.
func Parse(file string, data []byte) (*Scenario, error) {
	s, err := decode(data)
	if err == nil {
		err = s.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return s, nil
}

func decode(data []byte) (*Scenario, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	var tree any
	if err := json.Unmarshal(data, &tree); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w; correct the JSON there", lineAt(data, syntax.Offset), err)
		}
		return nil, err
	}
	if err := checkRepeats(json.NewDecoder(bytes.NewReader(data)), data); err != nil {
		return nil, err
	}
	if err := checkFields("", tree, reflect.TypeFor[Scenario]()); err != nil {
		return nil, err
	}
	s := new(Scenario)
	err := json.Unmarshal(data, s)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return nil, fmt.Errorf("line %d: %s: found %s; write %s", lineAt(data, wrong.Offset), wrong.Field, wrong.Value, describe(wrong.Type))
	}
	return s, err
}

func lineAt(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n"))
}

func describe(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Int, reflect.Int64:
		return "a whole number"
	case reflect.Float64:
		return "a number"
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a quoted string"
	case reflect.Slice:
		return "a list in [ ]"
	}
	return "an object in { }"
}

// checkRepeats rejects a key that one object has twice, of which the decoder would keep the last. The JSON must be valid.
func checkRepeats(tokens *json.Decoder, data []byte) error {
	opening, _ := tokens.Token()
	if _, nested := opening.(json.Delim); !nested {
		return nil
	}
	for seen := map[json.Token]bool{}; tokens.More(); {
		if opening == json.Delim('{') {
			key, _ := tokens.Token()
			if seen[key] {
				return fmt.Errorf("line %d: %s: it is given twice; keep one", lineAt(data, tokens.InputOffset()), key)
			}
			seen[key] = true
		}
		if err := checkRepeats(tokens, data); err != nil {
			return err
		}
	}
	_, err := tokens.Token()
	return err
}

// leftOut says what it means to leave out the fields for which that is the opposite of 0.
var leftOut = map[string]string{"for_s": "a fault that is never undone", "wan_mbps": "no cap", "flow_mbps": "no limit", "udp_mbps": "no limit"}

// checkFields rejects keys that t lacks. The decoder can too, but it says
// neither where the key is nor which keys would do.
func checkFields(path string, value any, t reflect.Type) error {
	if list, ok := value.([]any); ok && t.Kind() == reflect.Slice {
		for i, item := range list {
			if err := checkFields(fmt.Sprintf("%s[%d]", path, i), item, t.Elem()); err != nil {
				return err
			}
		}
	}
	object, ok := value.(map[string]any)
	if !ok || t.Kind() != reflect.Struct || t == reflect.TypeFor[Point]() {
		return nil
	}
	var known []string
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		known = append(known, name)
	}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		inner := strings.TrimPrefix(path+"."+key, ".")
		i := slices.Index(known, key)
		if i < 0 {
			return fmt.Errorf("%s: unknown field; remove it or use one of: %s", inner, strings.Join(known, ", "))
		}
		if meaning := leftOut[key]; meaning != "" && object[key] == 0.0 {
			return fmt.Errorf("%s: it cannot be 0; give more, or remove the field for %s", inner, meaning)
		}
		if field := t.Field(i); object[key] == nil && field.Type.Kind() != reflect.Slice && !strings.HasSuffix(field.Tag.Get("json"), ",omitempty") {
			return fmt.Errorf("%s: found null; write %s", inner, describe(field.Type))
		}
		if err := checkFields(inner, object[key], t.Field(i).Type); err != nil {
			return err
		}
	}
	return nil
}
