package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// AllFaults makes Client.Undo end every fault that any client applied.
const AllFaults = "all"

// Client reaches a lab that another process runs.
type Client struct{ http http.Client }

// Find returns the running lab with the given name. With no name it takes
// $BRAID_LAB, or else the only lab there is.
func Find(name string) (*Client, error) {
	name = cmp.Or(name, os.Getenv(nameVariable))
	var socket string
	err := withLabs(func(root string, running []string) error {
		switch {
		case len(running) == 0:
			return errors.New("no lab is running; start one with braid lab up")
		case name == "" && len(running) == 1:
			name = running[0]
		case !slices.Contains(running, name):
			return fmt.Errorf("choose a running lab with --lab or $%s: %s", nameVariable, strings.Join(running, ", "))
		}
		socket = filepath.Join(root, name, controlSocket)
		return nil
	})
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return &Client{http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}, nil
}

// Describe returns the lab's nodes.
func (c *Client) Describe(ctx context.Context) (d Description, err error) {
	err = c.call(ctx, http.MethodGet, "/lab", nil, &d)
	return d, err
}

// Apply begins a fault now and returns its number. The lab undoes it after
// ForS, if that is set.
func (c *Client) Apply(ctx context.Context, fault scenario.Fault) (id int, err error) {
	err = c.call(ctx, http.MethodPost, "/faults", fault, &id)
	return id, err
}

// Undo ends the fault with the given number, or AllFaults.
func (c *Client) Undo(ctx context.Context, which string) error {
	return c.call(ctx, http.MethodDelete, "/faults/"+url.PathEscape(which), nil, new(int))
}

func (c *Client) call(ctx context.Context, method, path string, body, reply any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://lab"+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("reach the lab, which may still be starting: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return errors.New(string(bytes.TrimSpace(reason)))
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

// Node returns the node with the given name, such as "host/oregon/0".
func (d Description) Node(name string) (NodeInfo, error) {
	var names []string
	for _, node := range d.Nodes {
		if node.Name == name {
			return node, nil
		}
		if strings.HasSuffix(node.Name, "/0") {
			names = append(names, node.Name)
		}
	}
	return NodeInfo{}, fmt.Errorf("lab %s has no %s; among its nodes are %s", d.Name, name, strings.Join(names, ", "))
}
