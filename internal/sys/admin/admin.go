// Package admin is a node's HTTP server for operators: /metrics, /livez,
// /readyz and, on request, /debug/pprof/. It changes nothing and authenticates
// no one, and listens only if the node has an admin address.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/limit"
)

// ProfileVariable is the environment variable that, set to 1, adds /debug/pprof/.
// It gains profiles, such as those behind journal/cpu.md, and no speed; its cost was not measured. It is off because the
// server has no login, and anyone who reaches it could keep a node profiling. Turn it on while looking for where CPU or memory goes.
const ProfileVariable = "BRAID_PPROF"

// NoController is the warning of a node that hears no plans.
const NoController = "no controller is heard: traffic keeps its last routes or goes direct"

// Health is a node's opinion of itself. The zero value is ready.
type Health struct {
	Unready  string   // why the node cannot do its job
	Warnings []string // what is wrong, but does not stop it
	Problems []diagnosis.Problem
}

// Source is what a role shows. Its functions are called from many goroutines.
type Source struct {
	Metrics func(*Metrics)
	Health  func() Health
	Page    http.Handler // serves every other path; may be nil
}

// Serve logs the node's problems, and serves on its admin address if it has one, until stop is called.
func Serve(node *config.Node, log *slog.Logger, source Source) (stop func(), err error) {
	if node.Admin == "" {
		return logProblems(log, source), nil
	}
	listener, err := net.Listen("tcp", node.Admin)
	if err != nil {
		return nil, fmt.Errorf("%v: admin: %w; stop whatever has that port, or give this node another admin address", node.Identity, err)
	}
	stopServing, stopLogging := ServeOn(listener, node.Admin, handler(node, source)), logProblems(log, source)
	return func() { stopServing(); stopLogging() }, nil
}

func logProblems(log *slog.Logger, source Source) (stop func()) {
	var problems diagnosis.Log
	return drive.Every(time.Second, func() { problems.Update(log, source.Health().Problems) })
}

// ServeOn serves h until stop is called, which closes the listener. addr is
// what the listener was asked to bind: if it holds a name, requests may use that name.
func ServeOn(listener net.Listener, addr string, h http.Handler) (stop func()) {
	server := &http.Server{Handler: refuseStrangeNames(h, addr), ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute}
	wait := drive.Go(context.Background(), func(ctx context.Context) { _ = server.Serve(patient{listener, ctx}) }) // until Close
	return func() { server.Close(); wait() }
}

// patient is a listener that outlasts the system's limits. The server would stop at some, and a probe then have the node killed.
type patient struct {
	net.Listener
	ctx context.Context
}

func (p patient) Accept() (net.Conn, error) { return limit.Accept(p.ctx, p.Listener.Accept) }

func handler(node *config.Node, source Source) http.Handler {
	mux := http.NewServeMux()
	// Asking for the health takes the node's lock, so a stuck node does not answer.
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) {
		source.Health()
		fmt.Fprintln(w, "alive")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		health := source.Health()
		if health.Unready != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintln(w, "not ready:", health.Unready)
		} else {
			fmt.Fprintln(w, "ready")
		}
		for _, warning := range health.Warnings {
			fmt.Fprintln(w, "warning:", warning)
		}
		for _, p := range health.Problems {
			fmt.Fprintf(w, "%s: %v\n", p.Severity, p)
		}
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		m := newMetrics("site", node.Site, "node", node.Identity.String())
		m.process(node, source.Health())
		source.Metrics(m)
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = w.Write(m.text()) // a scraper that has gone needs no answer
	})
	if os.Getenv(ProfileVariable) == "1" {
		mux.HandleFunc("GET /debug/pprof/{name}", serveProfile)
	}
	if source.Page != nil {
		mux.Handle("GET /", source.Page)
	}
	return mux
}
