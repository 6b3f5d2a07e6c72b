package tables

import (
	"archive/zip"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export/manifest"
)

// Archive signs a piece for some files, and writes all of that as a ZIP archive. A file's name is its table's, and then the suffix.
func Archive(w io.Writer, piece api.ExportPiece, key ed25519.PrivateKey, suffix string, files ...File) error {
	out := zip.NewWriter(w)
	add := func(name string, data []byte) error {
		entry, err := out.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: piece.Issued.UTC()})
		if err == nil {
			_, err = entry.Write(data)
		}
		return err
	}
	for _, f := range files {
		name := f.Table + suffix + ".parquet"
		piece.Files = append(piece.Files, api.ExportFile{Name: name, Table: f.Table, Rows: f.Rows, Bytes: int64(len(f.Data)), SHA256: fmt.Sprintf("%x", sha256.Sum256(f.Data))})
		if err := add(name, f.Data); err != nil {
			return err
		}
	}
	manifest.Sign(&piece, key)
	text, err := json.Marshal(piece)
	if err == nil {
		err = add(api.PieceFile, text)
	}
	if err != nil {
		return err
	}
	return out.Close()
}
