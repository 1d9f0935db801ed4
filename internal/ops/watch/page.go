package watch

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"
)

//go:embed page
var page embed.FS

// Page serves the live page, and at state.json the snapshot that it draws.
func (o *Observer) Page() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		http.ServeFileFS(w, r, page, path.Join("page", r.URL.Path))
	})
	mux.HandleFunc("GET /state.json", func(w http.ResponseWriter, _ *http.Request) {
		o.noteViewer()
		snap, ok := o.Snapshot()
		if !ok {
			http.Error(w, "starting", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(snap) // a browser that has gone needs no answer
	})
	return mux
}
