// Masks the origins' addresses in a text that may come in parts. How it is cut does not change the result.
#pragma once

#include "proxy/hiding/hider.hpp"

namespace seawall::proxy {

class TextMasker {
 public:
  struct Options {
    /// Masks are padded to the length of what they cover, and URLs are not pointed at the service.
    bool keeps_length = false;
    /// Text with null bytes is also read without them, as UTF-16 and UTF-32 need.
    bool may_be_wide = false;
    /// Servers name themselves in fields, so there a name such as web-10-1-2-3 is taken for a host's.
    bool is_field = false;
  };

  TextMasker(const Hider& hider, const Viewer& viewer) : hider_(&hider), viewer_(&viewer) {}

  /// Replaces `part` by what can leave now. An end that may be the start of an address waits for the next
  /// part. After the last part, another text may follow.
  void mask(std::string& part, bool is_last);
  [[nodiscard]] bool has_changed() const { return has_changed_; }

  Options options;

 private:
  struct Edit {
    size_t offset = 0;
    size_t length = 0;
    std::string text;
  };

  /// For mentions that begin at `from` or later, in order.
  std::vector<Edit> find_edits(std::string_view text, size_t from);
  void add_wide_edits(std::string_view text, size_t from, std::vector<Edit>& edits);
  [[nodiscard]] std::optional<Edit> point_url(std::string_view text, size_t from,
                                              const Mention& mention) const;

  const Hider* hider_;
  const Viewer* viewer_;
  Hider::Guesses guesses_;
  std::string carried_;  // a little of what has left, as context, and then what waits
  size_t context_bytes_ = 0;
  bool has_changed_ = false;
};

}  // namespace seawall::proxy
