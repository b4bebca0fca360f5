// Package doclinks_test checks the relative links of the repository's Markdown files.
package doclinks_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// GitHub derives an anchor from a heading by removing these characters, and replacing spaces with hyphens.
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

// skippedDirectoryPattern matches hidden directories, dependencies and build output.
var skippedDirectoryPattern = regexp.MustCompile(`^(\..+|node_modules|bin|dist)$`)

// readDocuments returns the text of each Markdown file, without its code blocks, by path.
func readDocuments(root fs.FS) (map[string]string, error) {
	documents := map[string]string{}
	return documents, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && skippedDirectoryPattern.MatchString(path.Base(name)):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			text, err := fs.ReadFile(root, name)
			documents[name] = codeBlockPattern.ReplaceAllString(string(text), "")
			return err
		}
		return nil
	})
}

func hasAnchor(document, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(document, -1), func(match []string) bool {
		heading := strings.ToLower(linkPattern.ReplaceAllString(match[1], ""))
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(heading, ""), " ", "-") == anchor
	})
}

// findBrokenLinks returns "DOCUMENT: LINK" for each relative link whose file or heading is missing, in sorted order.
func findBrokenLinks(t *testing.T, root fs.FS) (brokenLinks []string) {
	documents, err := readDocuments(root)
	if err != nil || documents["README.md"] == "" {
		t.Fatalf("read %d documents with error %v, expected README.md among them", len(documents), err)
	}
	for name, text := range documents {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			target := name
			file, anchor, _ := strings.Cut(match[1], "#")
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(root, target); err != nil || anchor != "" && !hasAnchor(documents[target], anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", name, match[1]))
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS("../../..")) {
		t.Errorf("the file or heading does not exist: %s", link)
	}
}

func TestMissingFilesAndHeadingsAreFound(t *testing.T) {
	const readme = "# Top\n[a](docs/a.md#p1-its-15-s) [b](docs/b.md) [c](docs/a.md#code) [d](#top) `[e](e)`"
	const page = "## P1: It's `15` s\n```sh\n# code\n```\n[f](../README.md) [g](#top) [h](https://h.test)"
	actual := findBrokenLinks(t, fstest.MapFS{"README.md": {Data: []byte(readme)}, "docs/a.md": {Data: []byte(page)}})
	expected := []string{"README.md: docs/a.md#code", "README.md: docs/b.md", "docs/a.md: #top"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}
