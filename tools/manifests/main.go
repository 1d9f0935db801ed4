// Command manifests decodes Kubernetes manifests from standard input into the
// API's own types, and the Prometheus operator's. It catches the misspelt or
// misplaced field that helm lint lets through, and needs no cluster. It
// prints each manifest as a line of JSON.
package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/kubernetes/scheme"
)

func main() {
	if err := check(os.Stdin); err != nil {
		fmt.Fprintln(os.Stderr, "manifests:", err)
		os.Exit(1)
	}
}

func check(in io.Reader) error {
	if err := monitoring.AddToScheme(scheme.Scheme); err != nil {
		return err
	}
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	documents := yaml.NewYAMLReader(bufio.NewReader(in))
	for count := 1; ; count++ {
		document, err := documents.Read()
		if errors.Is(err, io.EOF) && count > 1 {
			return nil
		}
		if err == nil {
			_, _, err = decoder.Decode(document, nil, nil)
		}
		if err == nil {
			document, err = yaml.ToJSON(document)
		}
		if err != nil {
			return fmt.Errorf("manifest %d: %w", count, err)
		}
		fmt.Printf("%s\n", bytes.TrimSpace(document))
	}
}
