// Plain reports two kinds of Go statement that are easy to misread: a change of state in
// the header of an if or a switch, and && mixed with || without brackets.
// It also reports a type with over mostMethods, which has more than one job.
// It checks every Go file below the folder that it is run in.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
)

const mostMethods = 90

func main() {
	files, found, methods := token.NewFileSet(), 0, map[string]int{}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), "."):
			return filepath.SkipDir
		case !strings.HasSuffix(path, ".go"):
			return nil
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if text := complaint(node); text != "" {
				fmt.Printf("%v: %s\n", files.Position(node.Pos()), text)
				found++
			}
			if name := receiver(node); name != "" {
				key := filepath.Dir(path) + "." + name
				methods[key]++
				if methods[key] == mostMethods+1 {
					fmt.Printf("%s has over %d methods: split it\n", key, mostMethods)
					found++
				}
			}
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	if found > 0 {
		os.Exit(1)
	}
}

// receiver returns the name of a method's type, or "" for any other node.
func receiver(node ast.Node) string {
	if method, ok := node.(*ast.FuncDecl); ok && method.Recv != nil {
		for part := range ast.Preorder(method.Recv.List[0].Type) {
			if name, ok := part.(*ast.Ident); ok {
				return name.Name
			}
		}
	}
	return ""
}

// complaint says what is wrong with a node, if anything.
func complaint(node ast.Node) string {
	switch node := node.(type) {
	case *ast.IfStmt:
		if changesState(node.Init) {
			return "side effect in the header of an if: give it a line of its own"
		}
	case *ast.SwitchStmt:
		if changesState(node.Init) {
			return "side effect in the header of a switch: give it a line of its own"
		}
	case *ast.BinaryExpr:
		if node.Op == token.LOR && (isAnd(node.X) || isAnd(node.Y)) {
			return "&& mixed with ||: add brackets"
		}
	}
	return ""
}

// changesState reports whether a header does anything but declare variables.
func changesState(header ast.Stmt) bool {
	assignment, ok := header.(*ast.AssignStmt)
	return header != nil && (!ok || assignment.Tok != token.DEFINE)
}

func isAnd(e ast.Expr) bool {
	binary, ok := e.(*ast.BinaryExpr)
	return ok && binary.Op == token.LAND
}
