// Package apitest holds no code. Its tests use the public API from outside, on a cluster on loopback.
package apitest
