package cluster

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// controlSocket, in the lab's folder, is how other processes reach it.
const controlSocket = "control.sock"

// Description is a running lab as other processes see it.
type Description struct {
	Name     string     `json:"name"`
	Dir      string     `json:"dir"`                // what braid init wrote
	Unshaped string     `json:"unshaped,omitempty"` // why links are not emulated
	Nodes    []NodeInfo `json:"nodes"`
}

// NodeInfo is one node of a Description.
type NodeInfo struct {
	Name   string   `json:"name"`
	Addr   string   `json:"addr"`
	Admin  string   `json:"admin,omitempty"`
	PID    int      `json:"pid,omitempty"`
	Config string   `json:"config"`
	Log    string   `json:"log"`
	Handle string   `json:"handle,omitempty"` // for wan.StartIn
	Env    []string `json:"env"`
}

// Describe returns the lab as it is now.
func (c *Cluster) Describe() Description {
	d := Description{Name: c.Name(), Dir: c.NodesDir(), Unshaped: c.network.Unshaped()}
	for _, n := range c.nodes {
		d.Nodes = append(d.Nodes, NodeInfo{n.Name(), n.Net.Addr().String(), n.Admin, n.PID(), n.File, n.Log, n.Net.Handle(), n.Env()})
	}
	return d
}

func (c *Cluster) serveControl() error {
	listener, err := net.Listen("unix", filepath.Join(c.Dir(), controlSocket))
	if err != nil {
		return fmt.Errorf("open the lab's socket: %w", err)
	}
	faults := &injected{cluster: c}
	mux := http.NewServeMux()
	mux.Handle("GET /lab", jsonHandler(func(*http.Request) (any, error) { return c.Describe(), nil }))
	mux.Handle("POST /faults", jsonHandler(faults.apply))
	mux.Handle("DELETE /faults/{id}", jsonHandler(faults.undo))
	c.control = &http.Server{Handler: mux}
	go c.control.Serve(listener) // until Close
	return nil
}

type jsonHandler func(*http.Request) (any, error)

func (handle jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := handle(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(reply) // a client that has gone needs no answer
}

// injected holds the faults that other processes asked for.
type injected struct {
	cluster *Cluster

	mu    sync.Mutex // a leaf
	undos []Undo     // fault number 1 is the first
}

func (f *injected) apply(r *http.Request) (any, error) {
	var fault scenario.Fault
	if err := json.NewDecoder(r.Body).Decode(&fault); err != nil {
		return nil, err
	}
	undo, err := f.cluster.Apply(fault)
	if err != nil {
		return nil, err
	}
	if fault.ForS > 0 {
		time.AfterFunc(scenario.Seconds(fault.ForS), func() {
			if err := undo(); err != nil {
				slog.Error("could not undo a fault", "err", err)
			}
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.undos = append(f.undos, undo)
	return len(f.undos), nil
}

func (f *injected) undo(r *http.Request) (any, error) {
	f.mu.Lock()
	undos := f.undos
	f.mu.Unlock()
	if which := r.PathValue("id"); which != AllFaults {
		id, err := strconv.Atoi(which)
		if err != nil || id < 1 || id > len(undos) {
			return nil, fmt.Errorf("no fault has the number %q", which)
		}
		undos = undos[id-1 : id]
	}
	for _, undo := range undos {
		if err := undo(); err != nil {
			return nil, err
		}
	}
	return len(undos), nil
}
