package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// written holds a file's values as they were typed, by the paths of their fields, such as "sites[2].hosts".
type written map[string]*yaml.Node

// decodeYAML fills v from a file of one document.
//
// Left to itself, the decoder reads 010 as 8, cuts 2.5 to 2, and takes a field that is empty for one that is left out. So each value
// is first held to its field's type. An empty one means none, never the default: only lists, sections and fields tagged empty:"none" take it.
func decodeYAML(data []byte, v any) (written, error) {
	root, err := onlyDocument(data)
	if err != nil {
		return nil, err
	}
	w := written{}
	root, err = w.read("", root, reflect.TypeOf(v))
	if err != nil {
		return nil, w.locate(err)
	}
	return w, root.Decode(v)
}

func onlyDocument(data []byte) (root *yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		if err == nil {
			err = document.Decode(new(any)) // refuses a repeated key, and aliases that loop or explode
		}
		complaints, repeated := errors.AsType[*yaml.TypeError](err)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty; see docs/configuration.md for an example")
		case errors.Is(err, io.EOF):
			return root, nil
		case repeated:
			return nil, errors.New(complaints.Errors[0])
		case err != nil:
			return nil, explainSyntax(err, data)
		case isEmpty(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: there is more than one document; remove this ---, or all from it onwards", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// pasted finds what comes of copying from a page or a chat, where the parser's complaint would not show it.
var pasted = regexp.MustCompile("(?m)^ *\t|^```|^[^#\n]*\u00a0")

func explainSyntax(err error, data []byte) error {
	at := pasted.FindIndex(data)
	if at == nil {
		return fmt.Errorf("%w; correct the syntax there", err)
	}
	line := 1 + bytes.Count(data[:at[0]], []byte("\n"))
	return fmt.Errorf("line %d begins %+.40q; use no tabs, non-breaking spaces or code fences (%w)", line, data[at[0]:at[1]], err)
}

// locate adds the line to an error that begins with the path of a field. For one that is left out, it is the line of what should hold it.
func (w written) locate(err error) error {
	if err == nil {
		return nil
	}
	path, _, _ := strings.Cut(err.Error(), ": ")
	for ; path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
		if n := w[path]; n != nil {
			return fmt.Errorf("line %d: %w", n.Line, err)
		}
	}
	return err
}

func isEmpty(n *yaml.Node) bool {
	n = unalias(n)
	return n.Kind == yaml.ScalarNode && (n.Value == "" || n.ShortTag() == "!!null")
}

func unalias(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// read returns a value in the plain form that the decoder cannot mistake.
func (w written) read(path string, n *yaml.Node, t reflect.Type) (*yaml.Node, error) {
	n = unalias(n)
	if t == reflect.TypeFor[Uplink]() {
		return w.readUplink(path, n)
	}
	want := "fields, as in {key: value}"
	switch t.Kind() {
	case reflect.Pointer:
		return w.read(path, n, t.Elem())
	case reflect.Struct, reflect.Map:
		if isEmpty(n) {
			return scalar("!!null", ""), nil
		} else if n.Kind == yaml.MappingNode {
			return w.readFields(path, n, t)
		}
	case reflect.Slice:
		if isEmpty(n) || n.Kind == yaml.SequenceNode {
			return w.readList(path, n, t.Elem())
		}
		want = "a list, as in [one, two]"
	case reflect.String:
		if n.Kind == yaml.ScalarNode && !isEmpty(n) {
			return scalar("!!str", n.Value), nil
		}
		want = "one word or a quoted string"
	case reflect.Float64:
		if x, ok := number(n); ok {
			return plain(x), nil
		}
		want = "a number"
	case reflect.Int, reflect.Uint32:
		if x, ok := number(n); ok && x == math.Trunc(x) && math.Abs(x) <= math.MaxUint32 && (x >= 0 || t.Kind() == reflect.Int) {
			return plain(int64(x)), nil
		}
		want = "a whole number"
	default:
		panic("config: no way to read a " + t.String())
	}
	switch {
	case path == "":
		return nil, fmt.Errorf("line %d: wrong kind of file; give %s", n.Line, want)
	case isEmpty(n):
		return nil, fmt.Errorf("%s: it is empty; give %s, or remove the field if it has a default", path, want)
	case n.Kind == yaml.ScalarNode:
		return nil, fmt.Errorf("%s: %.80q is the wrong kind of value; give %s", path, n.Value, want)
	}
	return nil, fmt.Errorf("%s: wrong kind of value; give %s", path, want)
}

func (w written) readList(path string, n *yaml.Node, item reflect.Type) (*yaml.Node, error) {
	list := &yaml.Node{Kind: yaml.SequenceNode}
	for _, entry := range n.Content {
		if isEmpty(entry) { // a dash before a comment
			continue
		}
		at := fmt.Sprintf("%s[%d]", path, len(list.Content))
		w[at] = entry
		value, err := w.read(at, entry, item)
		if err != nil {
			return nil, err
		}
		list.Content = append(list.Content, value)
	}
	return list, nil
}

func (w written) readFields(path string, n *yaml.Node, t reflect.Type) (*yaml.Node, error) {
	if t.Kind() == reflect.Map { // only Init writes one
		return n, nil
	}
	keys := keysOf(t)
	fields := &yaml.Node{Kind: yaml.MappingNode}
	for pair := range slices.Chunk(merged(n), 2) {
		key, value := unalias(pair[0]).Value, pair[1]
		at, i := strings.TrimPrefix(path+"."+key, "."), slices.Index(keys, key)
		if w[at] != nil {
			continue // the mapping's own value stands before one that is merged in
		}
		if i < 0 {
			w[at] = pair[0]
			return nil, fmt.Errorf("%s: unknown field; use one of %s", at, strings.Join(keys, ", "))
		}
		w[at] = value
		if isEmpty(value) && t.Field(i).Tag.Get("empty") == "none" {
			continue
		}
		value, err := w.read(at, value, t.Field(i).Type)
		if err != nil {
			return nil, err
		}
		fields.Content = append(fields.Content, scalar("!!str", key), value)
	}
	return fields, nil
}

// keysOf lists the keys of a struct, whose fields that have none must come last.
func keysOf(t reflect.Type) (keys []string) {
	for field := range t.Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" {
			keys = append(keys, key)
		}
	}
	return keys
}

// merged returns a mapping's keys and values in turn, and then those that it takes from others with <<.
func merged(n *yaml.Node) []*yaml.Node {
	var own, taken []*yaml.Node
	n = unalias(n)
	if n.Kind == yaml.SequenceNode {
		for _, other := range n.Content {
			taken = append(taken, merged(other)...)
		}
		return taken
	}
	for pair := range slices.Chunk(n.Content, 2) {
		if pair[0].ShortTag() == "!!merge" && pair[0].Value == "<<" {
			taken = append(taken, merged(pair[1])...)
		} else {
			own = append(own, pair...)
		}
	}
	return append(own, taken...)
}

// number reads a number, quoted or not. Leading zeros only pad it.
func number(n *yaml.Node) (x float64, ok bool) {
	if n.Kind != yaml.ScalarNode {
		return 0, false
	}
	bare := scalar("", strings.ReplaceAll(strings.TrimSpace(n.Value), "_", ""))
	x, err := strconv.ParseFloat(bare.Value, 64)
	if err != nil && !isEmpty(bare) {
		err = bare.Decode(&x) // YAML's own forms, such as 0x10
	}
	return x, err == nil
}

func scalar(tag, value string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: tag, Value: value}
}

func plain[N int64 | float64](x N) *yaml.Node {
	n := new(yaml.Node)
	_ = n.Encode(x) // a number cannot fail to
	return n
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
