package apitest

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/braid-net/braid"
	labgradient "github.com/braid-net/braid/internal/run/bench/gradient"
)

func TestEveryCodecGivesEverySiteTheSameBitsWithinItsBound(t *testing.T) {
	const size = 300_004
	for _, codec := range []braid.Codec{braid.Lossless, braid.Raw, braid.Int8, braid.Int4} {
		t.Run(codec.String(), func(t *testing.T) {
			cfg := jobConfig(t, 3, 0)
			cfg.Codec, cfg.Schedule = codec, braid.Ring
			members := joinAll(t, shared.endpoints, cfg)
			for _, dtype := range []braid.DType{braid.F32, braid.BF16, braid.F16} {
				values := labgradient.NewStep(must(labgradient.ParseFormat(dtype.String())), labgradient.Floats, 3, 1, 0)
				var inputs, sums, small, copies [3][]byte
				wantCommitted(t, step(t, members, func(rank int, s *braid.Step, g *braid.Group) {
					inputs[rank], sums[rank], small[rank], copies[rank] = garbage(size), garbage(size), garbage(400), garbage(size)
					values.Fill(inputs[rank], 0, rank)
					s.AllReduce(t.Context(), g, sums[rank], inputs[rank], dtype, braid.Sum)
					s.AllReduce(t.Context(), g, small[rank], inputs[rank][:400], dtype, braid.Sum)
					s.Broadcast(t.Context(), g, copies[rank], inputs[rank], 1)
				}))
				err := errors.Join(values.Through(codec.String()).Check(sums[0], 0, 0, 1), values.Check(small[0], 0, 0, 1))
				if err != nil || !bytes.Equal(sums[0], sums[1]) || !bytes.Equal(sums[0], sums[2]) || !bytes.Equal(copies[0], inputs[1]) {
					t.Errorf("%v: a result is wrong, or sites differ: %v", dtype, err)
				}
			}
		})
	}
}

func TestMembersThatDisagreeOnTheCodecAreToldSo(t *testing.T) {
	each(3, func(rank int) {
		cfg := jobConfig(t, 3, 0)
		cfg.Codec = []braid.Codec{braid.Lossless, braid.Lossless, braid.Int8}[rank]
		_, err := shared.endpoints[rank].Join(t.Context(), cfg)
		if want := "they disagree on the codec, which here is " + cfg.Codec.String(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("rank %d got %v, want %q", rank, err, want)
		}
	})
}

func TestACodecThatMakesNoSenseIsRefused(t *testing.T) {
	for want, cfg := range map[string]braid.JobConfig{
		"codec(9) is unknown":   {Codec: 9},
		"cannot use int4":       {Codec: braid.Int4, Reproducible: true},
		"no error to feed back": {ErrorFeedback: true},
	} {
		_, err := shared.endpoints[0].Join(context.Background(), cfg)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
