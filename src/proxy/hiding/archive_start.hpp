// Finds where something that is packed begins within other bytes, and chooses its decoder.
// The list of formats is frozen: see journal/decisions/hiding/hiding-withholds-what-it-cannot-search.md.
#pragma once

#include "proxy/coding/decoder.hpp"

namespace seawall::proxy {

constexpr std::string_view kPdf = "%PDF-";
constexpr size_t kLongestMagic = 6;

struct Magic {
  size_t offset = 0;
  std::string_view bytes;  ///< Empty if there is none.
};

/// `is_pdf` once kPdf has been found. Only then do a PDF's streams count.
Magic first_magic(std::string_view bytes, bool is_pdf);

/// Where the first magic is that packed bytes seldom have by chance, or npos.
size_t find_rare_magic(std::string_view bytes);

struct ArchiveHeader {
  size_t length = 0;
  std::unique_ptr<Decoder> decoder;  ///< For what follows, if that is packed in a known way.
  bool has_checksum = false;         ///< What follows allows no edit, though it is not compressed.
  bool is_unsearchable = false;
  bool must_decode = false;  ///< Its magic is no chance, so a client may read what breaks this decoder.
  size_t least_bytes = 0;    ///< But a shorter file has that magic by chance after all.
  bool is_base64 = false;
};

/// Whether base64 that follows this text begins a word. Within one, a magic is most likely chance.
bool ends_word(std::string_view text);

/// Of the bytes that begin with this magic. Nothing if too few have come. `is_start` if they begin their
/// file.
std::optional<ArchiveHeader> read_header(std::string_view magic, std::string_view bytes, bool is_start);

}  // namespace seawall::proxy
