package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"
)

func TestComplaints(t *testing.T) {
	for statement, wrong := range map[string]bool{
		"if err := f(); err != nil {}": false,
		"if x.n = f(); x.n > 0 {}":     true,
		"if n++; n > 3 {}":             true,
		"if f(); ok {}":                true,
		"switch n += 2; n {}":          true,
		"_ = a && b || c":              true,
		"_ = a || b && c":              true,
		"_ = (a && b) || c":            false,
		"_ = a && (b || c)":            false,
	} {
		code, err := parser.ParseExpr("func() { " + statement + " }")
		if err != nil {
			t.Fatal(err)
		}
		found := false
		for node := range ast.Preorder(code) {
			found = found || complaint(node) != ""
		}
		if found != wrong {
			t.Errorf("%s: complaint is %v, want %v", statement, found, wrong)
		}
	}
}

func TestReceivers(t *testing.T) {
	for function, want := range map[string]string{"func (a *T) f()": "T", "func (T) f()": "T", "func (q *Queue[E]) f()": "Queue", "func f(a T)": ""} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; "+function, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := receiver(file.Decls[0]); got != want {
			t.Errorf("%s: it is a method of %q, want %q", function, got, want)
		}
	}
}
