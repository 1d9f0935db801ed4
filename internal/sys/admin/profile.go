package admin

import (
	"io"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"strconv"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

// serveProfile answers go tool pprof. Importing net/http/pprof instead would
// add profiles to the default server of every program that embeds an endpoint.
func serveProfile(w http.ResponseWriter, r *http.Request) {
	seconds, err := strconv.Atoi(r.FormValue("seconds"))
	if err != nil {
		seconds = 10
	}
	wait := func() { drive.Sleep(r.Context(), time.Duration(seconds)*time.Second) }
	record := func(start func(io.Writer) error, stop func()) {
		if err := start(w); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		wait()
		stop()
	}
	switch name := r.PathValue("name"); {
	case name == "profile":
		record(pprof.StartCPUProfile, pprof.StopCPUProfile)
	case name == "trace":
		record(trace.Start, trace.Stop)
	case pprof.Lookup(name) == nil:
		http.NotFound(w, r)
	default:
		if name == "mutex" { // sampled only while someone is asking
			was := runtime.SetMutexProfileFraction(10)
			wait()
			runtime.SetMutexProfileFraction(was)
		}
		debug, _ := strconv.Atoi(r.FormValue("debug"))
		_ = pprof.Lookup(name).WriteTo(w, debug) // fails only if the client has gone
	}
}
