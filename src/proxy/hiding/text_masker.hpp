// Masks the origins' addresses in a text that may come in parts. How it is cut does not change the result,
// except that an address's first character may leave in base64, and a doubtful length may count.
#pragma once

#include "proxy/hiding/hider.hpp"
#include "proxy/hiding/message_pack_edges.hpp"
#include "proxy/hiding/protobuf_edges.hpp"

namespace seawall::proxy {

/// The field that says that something was masked.
constexpr std::string_view kReplacedField = "Seawall-Replaced";

struct Layer;

class TextMasker {
 public:
  struct Options {
    /// Masks are padded to the length of what they cover, and URLs are not pointed at the service. That also
    /// holds in UTF-16, and beside a byte that no text has. One that comes too late for that spoils the text.
    bool keeps_length = false;
    Format format = Format::text;  ///< Change it only between texts.
    /// Servers name themselves in fields, so there a name such as web-10-1-2-3 is taken for a host's.
    bool is_field = false;
    /// An edit then spoils the text, so an address that tells nobody anything is left.
    bool has_checksum = false;
    /// Its type does not say. It is taken to have one unless it turns out to be text or a protocol buffer.
    bool may_have_checksum = false;
  };

  TextMasker(const Hider& hider, const Viewer& viewer) : hider_(&hider), viewer_(&viewer) {}

  /// Replaces `part` by what can leave now. An end that may be the start of an address waits for the next
  /// part. After the last part, another text may follow.
  void mask(std::string& part, bool is_last);
  void mask(std::vector<Field>& fields);
  [[nodiscard]] bool has_changed() const { return edits_ > 0; }
  /// Whether a text names an address that cannot safely be masked. The part must then not leave.
  [[nodiscard]] bool is_spoiled() const { return is_spoiled_; }
  [[nodiscard]] size_t edits() const { return edits_; }

  Options options;

 private:
  struct Edit {
    size_t offset = 0;
    size_t length = 0;
    std::string text;
    bool spoils = false;
    bool is_padded = true;
  };

  struct Find {
    Mention mention;
    bool is_ambiguous = false;  ///< It also reads as another address, and a byte beside that.
  };

  /// Notes what the next bytes of the text show of its format.
  void survey(std::string_view part);
  /// In order.
  std::vector<Edge> find_edges(std::string_view text);
  /// Within strings, where the format has any. They may overlap, and are in no order.
  std::vector<Find> find_narrow(std::string_view text, bool is_last);
  /// Adds a find for each tie on which it depends whether, or where, an address stands.
  void add_ties(std::string_view text, bool is_last, std::vector<Find>& finds);
  /// Whether an address would stand there if a digit beside it were a tag or a length.
  bool has_address_beside_digit(std::string_view text);
  [[nodiscard]] bool is_walked() const { return message_pack_ && message_pack_->is_plausible(); }
  [[nodiscard]] bool is_unknown_binary() const;
  [[nodiscard]] bool may_be_damaged(bool is_last) const;
  [[nodiscard]] bool spares(const Mention& mention) const;
  /// For mentions that begin at `from` or later, in order.
  std::vector<Edit> find_edits(std::string_view text, size_t from, bool is_last);
  void add_edits(const Layer& layer, std::string_view text, size_t from, std::vector<Edit>& edits);
  [[nodiscard]] std::optional<Edit> point_url(std::string_view text, size_t from,
                                              const Mention& mention) const;

  const Hider* hider_;
  const Viewer* viewer_;
  Hider::Guesses guesses_;
  std::string carried_;  // a little of what has left, as context, and then what waits
  size_t context_bytes_ = 0;
  std::uint64_t start_ = 0;  // of carried_, within the text, like the next two
  std::uint64_t first_binary_ = UINT64_MAX;
  std::vector<Edge> edges_;
  std::optional<ProtobufEdges> protobuf_;
  std::optional<MessagePackEdges> message_pack_;
  size_t edits_ = 0;
  size_t earlier_edits_ = 0;  // in the texts before this one
  bool has_moved_bytes_ = false;
  bool is_wide_ = false;
  bool is_stretched_ = false;  // by UTF-16 and base64 together, in which an address takes many bytes
  bool is_ambiguous_ = false;  // something reads both as an address and as its neighbour
  bool is_spoiled_ = false;
};

}  // namespace seawall::proxy
