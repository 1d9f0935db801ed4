package config

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/limit"
)

const (
	// pollInterval bounds how long a change goes unseen. Polling contents works
	// where notification does not: network disks, and Kubernetes' swapped links.
	pollInterval = time.Second
	// ExpiryWarning is how long before a certificate ends its node begins to warn.
	ExpiryWarning = 30 * 24 * time.Hour
	// warningInterval keeps a month of warnings from drowning the log.
	warningInterval = time.Hour
)

// Watch follows the node's folder until ctx ends. It reloads the certificate
// and revocations in place, and warns before expiry. It calls changed, which
// may be nil, with each new version of the cluster file. In all of them a site
// keeps its ID, and the node has a place. A bad file is logged once and ignored.
// It does not wait long for a folder that hangs, and never calls changed after it has returned.
func (n *Node) Watch(ctx context.Context, log *slog.Logger, changed func(*Cluster)) {
	var calling sync.Mutex // guards changed
	w := &watcher{node: n, log: log, contents: make(map[string][]byte), failures: make(map[string]string)}
	w.changed = func(c *Cluster) {
		calling.Lock()
		defer calling.Unlock()
		if changed != nil {
			changed(c)
		}
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			w.poll(time.Now())
			drive.Sleep(ctx, pollInterval)
		}
	}()
	<-ctx.Done()
	select {
	case <-stopped:
	case <-time.After(pollInterval):
	}
	calling.Lock()
	defer calling.Unlock()
	changed = nil
}

type watcher struct {
	node    *Node
	log     *slog.Logger
	changed func(*Cluster)

	contents    map[string][]byte // of each file as last seen
	failures    map[string]string // the last error logged for each file that is still bad
	nextWarning time.Time
	lacking     string // the revocations that were in force when the file was last said to lack some
}

func (w *watcher) poll(now time.Time) {
	w.follow(w.node.loadRevocations, revocationsName)
	w.follow(w.node.loadCertificate, certificateName, keyName)
	w.follow(w.loadCluster, clusterName)
	w.node.unusable.Store(new(w.failures[clusterName]))
	w.warnOfOldList()
	w.warn(now)
}

func (w *watcher) warnOfOldList() {
	creds := w.node.Credentials
	if digest := creds.RevocationsDigest(); creds.OwnListLacks() && digest != w.lacking {
		w.lacking, w.nextWarning = digest, time.Time{}
		w.log.Warn("this node's file lacks revocations that it has learnt of and enforces; copy the newest to its folder", "file", w.node.path(revocationsName))
	}
}

// follow calls load if any of the files has changed, or was bad last time: a
// certificate that is not yet valid becomes good without changing.
func (w *watcher) follow(load func() error, names ...string) {
	var all []byte
	for _, name := range names {
		data, err := w.node.readFile(w.node.path(name)) // unreadable counts as a change, and load reports it
		if limit.Met(err) {                             // which is no fault of the file's
			return
		}
		all = append(all, data...)
	}
	name := names[0]
	last, seen := w.contents[name]
	w.contents[name] = all
	if seen && bytes.Equal(last, all) && w.failures[name] == "" {
		return
	}
	err := load()
	if limit.Met(err) {
		delete(w.contents, name)
		return
	}
	if err != nil {
		if w.failures[name] != err.Error() {
			w.log.Warn("ignoring a bad file; its last good version stays in force", "err", err)
		}
		w.failures[name] = err.Error()
		return
	}
	delete(w.failures, name)
	if seen {
		w.log.Info("reloaded", "file", w.node.path(name))
		w.nextWarning = time.Time{}
	}
}

func (w *watcher) loadCluster() error {
	path := w.node.path(clusterName)
	next, err := loadPublished(path, w.node.readFile)
	if err != nil {
		return err
	}
	last := w.node.Latest()
	if conflict := new(last.Numbering()).Conflict(new(next.Numbering())); conflict != "" {
		return fmt.Errorf("%s: sites: %s as before; use the copy that braid init writes", path, conflict)
	}
	if next.Revision < last.Revision {
		return fmt.Errorf("%s: revision %d is older than revision %d, which is in force; if the directory was restored, see docs/configuration.md", path, next.Revision, last.Revision)
	}
	if next.Revision == last.Revision && !reflect.DeepEqual(next, last) {
		return fmt.Errorf("%s: it differs from revision %d, which is in force, but has that number; if the directory was restored, see docs/configuration.md", path, last.Revision)
	}
	if !next.Has(w.node.Identity) {
		return fmt.Errorf("%s: it no longer lists %v; stop this node", path, w.node.Identity)
	}
	if !reflect.DeepEqual(next, last) {
		w.node.latest.Store(next)
		if w.changed != nil {
			w.changed(next)
		}
	}
	return nil
}

func (w *watcher) warn(now time.Time) {
	if now.Before(w.nextWarning) {
		return
	}
	switch expiry := w.node.Credentials.Expiry(); {
	case w.node.Credentials.Revoked():
		w.log.Error("this node's certificate is revoked, so peers refuse it; run braid cert issue")
	case now.After(expiry):
		w.log.Error("this node's certificate has expired, so new connections fail; run braid cert renew", "expiry", expiry)
	case expiry.Sub(now) < ExpiryWarning:
		w.log.Warn("this node's certificate expires soon; run braid cert renew", "expiry", expiry)
	default:
		return
	}
	w.nextWarning = now.Add(warningInterval)
}
