package model

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/spin"
)

func TestModelHolds(t *testing.T) { spin.Check(t) }
