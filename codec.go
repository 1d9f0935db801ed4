package braid

import (
	"fmt"

	"github.com/braid-net/braid/internal/host/codec"
)

// Codec says how a job's values travel between sites. With any of them all sites
// end with the same bits, and every sum is checked on its way. [ParseCodec] knows every codec, even one that has no constant here.
type Codec uint8

const (
	// Lossless compresses: gradients shrink to about 0.84 in f32 and 0.69 in bf16.
	// What does not shrink goes raw, as does everything while a host is short of CPU.
	Lossless = Codec(codec.Lossless)
	// Raw sends the bytes as they are.
	Raw = Codec(codec.Raw)
	// Int8 rounds each partial sum, and the result, to 8.5 bits an element: to within
	// 1/254 of the largest in its block of 32. Only sums and averages of at least 4 KiB
	// are rounded, and an infinity or a NaN reaches every site as it would without.
	Int8 = Codec(codec.Int8)
	// Int4 is like Int8, with 4.5 bits an element, to within 1/14.
	Int4 = Codec(codec.Int4)
)

// ParseCodec reads a name such as "lossless", "raw", "int8" or "int4".
func ParseCodec(name string) (Codec, error) {
	c, err := codec.Parse(name)
	return Codec(c), err
}

func (c Codec) String() string { return codec.Codec(c).String() }

func (cfg *JobConfig) checkCodec() error {
	switch c := codec.Codec(cfg.Codec); {
	case !c.Valid():
		return fmt.Errorf("%v is unknown", c)
	case c.Lossy() && cfg.Reproducible:
		return fmt.Errorf("a reproducible job cannot use %v, whose rounding depends on where a sum is made; use lossless", c)
	case !c.Lossy() && cfg.ErrorFeedback:
		return fmt.Errorf("%v has no error to feed back; use int8 or int4, or no error feedback", c)
	}
	return nil
}
