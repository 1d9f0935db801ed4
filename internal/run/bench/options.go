package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// Limits that catch a slip of the finger before it exhausts a host.
const (
	maxSize  = 1 << 42
	maxCount = 1 << 20
)

// Options must be the same on every host. Their names follow the flags'.
type Options struct {
	Name                string
	MinBytes, MaxBytes  int64   // of a site's whole gradient; 0 for streams alone
	Factor              float64 // from one size to the next
	Iterations, Warmups int
	Rings               int // shards of the gradient; 0 means one for each host
	Skew                float64
	DType, Schedule     string
	Values, Codec       string
	Streams             []StreamSet
	Sites               []string // none means all
	FirstHost           int      // the lowest at each site that takes part
	Hosts               int      // this many at each site; 0 means all
	MinSites            int      // if not 0, the job is elastic
	StateBytes          int64    // that each host then hands to a site that comes back
	Gap, Lead, Timeout  time.Duration
}

// A StreamSet is Count streams that carry Bytes in all, in every iteration.
type StreamSet struct {
	From, To string
	Count    int
	Bytes    int64
	Skew     float64
}

// ParseSize reads a count of bytes. As in nccl-tests, K, M and G are powers of 1024.
func ParseSize(text string) (int64, error) {
	number, unit := text, 1.0
	if text != "" {
		if i := strings.IndexByte("KMGkmg", text[len(text)-1]); i >= 0 {
			number, unit = text[:len(text)-1], math.Pow(1024, float64(i%3+1))
		}
	}
	value, err := strconv.ParseFloat(number, 64)
	if err != nil || !(value >= 0 && value*unit <= maxSize) {
		return 0, fmt.Errorf("%q is not a size such as 4096, 8M or 3e9", text)
	}
	return int64(value * unit), nil
}

// ParseStreamSet reads FROM:TO:COUNT:BYTES[:SKEW].
func ParseStreamSet(text string) (StreamSet, error) {
	fields := strings.Split(text, ":")
	if len(fields) == 4 {
		fields = append(fields, "0")
	}
	if len(fields) == 5 {
		count, countErr := strconv.Atoi(fields[2])
		bytes, bytesErr := ParseSize(fields[3])
		skew, skewErr := strconv.ParseFloat(fields[4], 64)
		if errors.Join(countErr, bytesErr, skewErr) == nil && count > 0 && count <= maxCount && skew >= 0 {
			return StreamSet{From: fields[0], To: fields[1], Count: count, Bytes: bytes, Skew: skew}, nil
		}
	}
	return StreamSet{}, fmt.Errorf("%q is not FROM:TO:COUNT:BYTES[:SKEW], such as oregon:tokyo:100:500M:1.1", text)
}

// check validates the options against the cluster, and returns the job's hosts.
func (o Options) check(sites []braid.Site, self braid.Addr) (map[string][]int, error) {
	if _, err := gradient.ParseFormat(o.DType); err != nil {
		return nil, fmt.Errorf("--dtype: %w", err)
	}
	if _, err := gradient.ParseValues(o.Values); err != nil {
		return nil, fmt.Errorf("--values: %w", err)
	}
	if _, err := braid.ParseCodec(o.Codec); err != nil {
		return nil, fmt.Errorf("--codec: %w", err)
	}
	if _, err := braid.ParseSchedule(o.Schedule); err != nil {
		return nil, fmt.Errorf("--schedule: %w", err)
	}
	switch {
	case o.MinBytes > o.MaxBytes:
		return nil, errors.New("-b is more than -e")
	case o.MinBytes < o.MaxBytes && (o.MinBytes == 0 || !(o.Factor > 1)):
		return nil, errors.New("a range of sizes needs -b above 0 and -f above 1")
	case o.MinSites > 0 && len(o.Streams) > 0:
		return nil, errors.New("--streams needs every site, so it cannot go with --min-sites")
	case o.Iterations < 1 || o.Warmups < 0:
		return nil, errors.New("-n must be at least 1, and -w at least 0")
	case o.Rings < 0 || o.Rings > maxCount || o.Hosts < 0 || o.FirstHost < 0 || !(o.Skew >= 0):
		return nil, fmt.Errorf("--rings, --hosts and --skew must not be negative, nor --rings above %d", maxCount)
	}
	hosts := map[string][]int{}
	for _, site := range sites {
		if len(o.Sites) > 0 && !slices.Contains(o.Sites, site.Name) {
			continue
		}
		for id := o.FirstHost; id < site.Hosts && (o.Hosts == 0 || id < o.FirstHost+o.Hosts); id++ {
			hosts[site.Name] = append(hosts[site.Name], id)
		}
	}
	named := slices.Clone(o.Sites)
	for _, set := range o.Streams {
		named = append(named, set.From, set.To)
	}
	for _, site := range named {
		if hosts[site] == nil {
			return nil, fmt.Errorf("--sites, --streams: no hosts at a site called %q take part", site)
		}
	}
	if !slices.Contains(hosts[self.Site], self.Host) {
		return nil, fmt.Errorf("--sites, --first-host and --hosts leave out this host, %s/%d", self.Site, self.Host)
	}
	return hosts, nil
}

func (o Options) dtype() braid.DType {
	t, _ := braid.ParseDType(o.DType) // checked already
	return t
}

func (o Options) sizes() []int64 {
	sizes := []int64{o.MinBytes}
	for size := o.MinBytes; size < o.MaxBytes; {
		next := max(float64(size+1), float64(size)*o.Factor)
		if next > float64(o.MaxBytes) {
			break
		}
		size = int64(next)
		sizes = append(sizes, size)
	}
	return sizes
}

// divide cuts total into parts, the i'th (from 1) in proportion to i^-skew.
func divide(total int64, parts int, skew float64) []int64 {
	sums := make([]float64, parts+1)
	for i := range parts {
		sums[i+1] = sums[i] + math.Pow(float64(i+1), -skew)
	}
	lengths := make([]int64, parts)
	var start int64
	for i := range lengths {
		end := int64(math.Round(float64(total) * (sums[i+1] / sums[parts])))
		lengths[i], start = end-start, end
	}
	return lengths
}
