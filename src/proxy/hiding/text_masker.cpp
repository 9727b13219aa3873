#include "proxy/hiding/text_masker.hpp"

#include <absl/strings/str_cat.h>

#include "proxy/hiding/base64.hpp"
#include "proxy/hiding/length_prefixes.hpp"
#include "proxy/hiding/spelling.hpp"
#include "proxy/hiding/wide_text.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kContextBytes = 128;
constexpr size_t kMaxHostBytes = kMentionReach / 3;

std::string padded_mask(const Mention& mention) {
  return std::string(mention.length - mention.mask.size(), '0').append(mention.mask);
}

/// The loopback address is every host's, and random bytes would hold a shorter one than this.
bool is_harmless(const Mention& mention) {
  constexpr size_t kShortest = 7;
  return mention.length < kShortest || is_loopback(mention.address);
}

}  // namespace

void TextMasker::mask(std::string& part, bool is_last) {
  if (!hider_->is_on() && carried_.empty()) return;
  survey(part);
  if (!carried_.empty()) part.insert(0, carried_);
  if (options.may_have_checksum && start_ == 0) is_wide_ = begins_wide(part);
  const size_t from = context_bytes_;
  const bool with_ipv6 = hider_->with_ipv6(*viewer_);
  const size_t waiting =
      is_last ? 0 : std::max(undecided_tail(part, with_ipv6), undecided_base64(part, with_ipv6));
  size_t cut = std::max(from, part.size() - waiting);
  std::string masked;
  size_t copied = from;
  for (const Edit& edit : find_edits(part, from, is_last)) {
    if (edit.offset >= cut) break;
    is_spoiled_ |= edit.spoils;
    if (edit.offset < copied) continue;
    masked.append(part, copied, edit.offset - copied).append(edit.text);
    copied = edit.offset + edit.length;
    ++edits_;
  }
  is_spoiled_ |= may_be_damaged(is_last);
  cut = std::max(cut, copied);
  context_bytes_ = is_last ? 0 : std::min(cut, kContextBytes);
  carried_.assign(part, cut - context_bytes_);
  part.resize(cut);
  part.replace(0, copied, masked);
  start_ = is_last ? 0 : start_ + cut - context_bytes_;
  std::erase_if(edges_, [&](const Edge& edge) { return is_last || edge.offset <= start_; });
  if (!is_last) return;
  earlier_edits_ = edits_;
  is_ambiguous_ = false;
  first_binary_ = UINT64_MAX;
  protobuf_.reset();
}

void TextMasker::mask(std::vector<Field>& fields) {
  for (Field& field : fields) {
    mask(field.name, true);
    mask(field.value, true);
  }
}

void TextMasker::survey(std::string_view part) {
  if ((options.may_have_checksum || (!options.keeps_length && !options.is_field)) &&
      first_binary_ == UINT64_MAX) {
    if (const size_t at = find_binary(part); at != std::string_view::npos)
      first_binary_ = start_ + carried_.size() + at;
  }
  if (options.format != Format::protobuf && options.format != Format::unknown) return;
  if (!protobuf_) protobuf_.emplace(options.format == Format::protobuf);
  protobuf_->read(part, edges_);
}

std::vector<Mention> TextMasker::find_narrow(std::string_view text, bool is_last) {
  std::vector<Edge> edges = edges_;
  // In a protocol buffer, the last byte of a number would often pass for a length.
  const std::uint64_t protobuf_end = std::max(start_, protobuf_ ? protobuf_->plausible_bytes() : 0);
  if (options.format != Format::text && protobuf_end - start_ < text.size()) {
    find_prefixed_strings(text, start_, options.format, edges);
    const auto is_within = [&](const Edge& edge) { return edge.offset < protobuf_end; };
    edges.erase(std::remove_if(edges.begin() + std::ssize(edges_), edges.end(), is_within), edges.end());
    std::ranges::sort(edges, {}, [](const Edge& edge) { return std::pair(edge.offset, !edge.is_sure); });
    edges.erase(std::ranges::unique(edges, {}, &Edge::offset).begin(), edges.end());
  }
  std::vector<Mention> mentions;
  const auto in_word = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == ':'; };
  size_t from = 0;
  const auto search_up_to = [&](size_t to) {
    for (Mention mention : hider_->find(text.substr(from, to - from), *viewer_, guesses_)) {
      if (mention.offset == 0 && is_first_digit(text.substr(0, from), text.substr(from), is_last)) continue;
      mention.offset += from;
      mentions.push_back(mention);
    }
    from = to;
  };
  for (const Edge& edge : edges) {
    const size_t at = edge.offset - start_;
    if (at > from && at < text.size() && in_word(text[at - 1]) && in_word(text[at])) search_up_to(at);
  }
  const bool is_divided = from > 0;
  search_up_to(text.size());
  if (options.format == Format::unknown) {
    for (const std::string_view string : undeclared_strings(text)) {
      for (const Mention& mention : hider_->find(string, *viewer_, guesses_))
        is_ambiguous_ |=
            mention.offset + mention.length == string.size() && !is_harmless(mention) && !spares(mention);
    }
  }
  if (!is_divided) return mentions;

  // A mistaken edge must let no address through. A true one parts no more than a tag or a length from it.
  for (const Mention& mention : hider_->find(text, *viewer_, guesses_)) {
    const std::uint64_t begin = start_ + mention.offset;
    const std::uint64_t end = begin + mention.length;
    const auto is_doubtful = [&](const Edge& edge) {
      if (options.format == Format::unknown && !ends_short_string(text.substr(0, edge.offset - start_)))
        return true;
      return !edge.is_sure || (edge.offset > begin + 1 && edge.offset + 2 < end);
    };
    if (std::any_of(std::ranges::upper_bound(edges, begin, {}, &Edge::offset),
                    std::ranges::lower_bound(edges, end, {}, &Edge::offset), is_doubtful))
      mentions.push_back(mention);
  }
  return mentions;
}

bool TextMasker::is_unknown_binary() const {
  return options.may_have_checksum && first_binary_ != UINT64_MAX && !is_wide_;
}

bool TextMasker::may_be_damaged(bool is_last) const {
  const bool is_edited = edits_ > earlier_edits_;
  if (is_edited && options.has_checksum) return true;
  const bool is_protobuf =
      protobuf_ && (is_last ? protobuf_->is_whole() : protobuf_->plausible_bytes() == UINT64_MAX);
  return !is_protobuf && (is_ambiguous_ || (is_edited && is_unknown_binary()));
}

bool TextMasker::spares(const Mention& mention) const {
  return (mention.may_be_identifier && !options.is_field) ||
         ((options.has_checksum || is_unknown_binary()) && is_harmless(mention));
}

std::vector<TextMasker::Edit> TextMasker::find_edits(std::string_view text, size_t from, bool is_last) {
  std::vector<Edit> edits;
  for (const Mention& mention : find_narrow(text, is_last)) {
    if (mention.offset < from || spares(mention)) continue;
    if (options.keeps_length || first_binary_ <= start_ + mention.offset + mention.length) {
      edits.push_back({mention.offset, mention.length, padded_mask(mention)});
    } else {
      edits.push_back(point_url(text, from, mention)
                          .value_or(Edit{mention.offset, mention.length, std::string(mention.mask)}));
    }
  }
  add_wide_edits(text, from, edits);
  add_base64_edits(text, from, edits);
  std::ranges::sort(edits, {}, [](const Edit& edit) { return std::pair(edit.offset, edit.length); });
  return edits;
}

void TextMasker::add_wide_edits(std::string_view text, size_t from, std::vector<Edit>& edits) {
  for (const WideText& wide : read_wide(text, start_, options.format != Format::text)) {
    for (const Mention& mention : hider_->find(wide.narrow, *viewer_, guesses_)) {
      Edit edit{wide.first + mention.offset * wide.width, (mention.length - 1) * wide.width + 1};
      if (edit.offset < from || spares(mention)) continue;
      edit.text = text.substr(edit.offset, edit.length);
      const std::string mask = padded_mask(mention);
      for (size_t i = 0; i < mask.size(); ++i) edit.text[i * wide.width] = mask[i];
      edits.push_back(std::move(edit));
    }
  }
}

// Nothing shows whether a signature or checksum covers a word, so none is ever edited.
void TextMasker::add_base64_edits(std::string_view text, size_t from, std::vector<Edit>& edits) {
  for (const Base64Text& reading : read_base64(text, hider_->with_ipv6(*viewer_))) {
    for (const Mention& mention : hider_->find(reading.decoded, *viewer_, guesses_)) {
      if (mention.may_be_identifier || is_harmless(mention)) continue;
      if (reading.last_letter_of(mention.offset + mention.length - 1) < from) continue;
      edits.push_back({.offset = std::max(from, reading.first_letter_of(mention.offset)), .spoils = true});
    }
  }
}

/// If the mention is in the host of a URL, the scheme, the host and the port become the service's.
std::optional<TextMasker::Edit> TextMasker::point_url(std::string_view text, size_t from,
                                                      const Mention& mention) const {
  const auto in_name = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; };
  size_t host = mention.offset;
  size_t end = host + mention.length;
  if (host > from && text[host - 1] == '[' && text.substr(end).starts_with(']')) {
    --host;
    ++end;
  }
  while (host > from && end - host < kMaxHostBytes && in_name(text[host - 1])) --host;
  while (end < text.size() && end - host < kMaxHostBytes && in_name(text[end])) ++end;
  if (end - host >= kMaxHostBytes) return std::nullopt;
  if (text[end - 1] == '.') --end;  // of the sentence
  const std::string_view port = text.substr(end, 6);
  const size_t port_bytes = std::min(port.find_first_not_of("0123456789", 1), port.size());
  if (port.starts_with(':') && port_bytes > 1) end += port_bytes;

  std::string_view before = text.substr(from, host - from);
  const std::string_view slashes = before.ends_with("://") ? "://" : R"(:\/\/)";  // as some JSON has them
  if (!before.ends_with(slashes)) return std::nullopt;
  before.remove_suffix(slashes.size());
  for (const std::string_view scheme : {"https", "http", "wss", "ws"}) {
    if (!ends_ignoring_case(before, scheme)) continue;
    const size_t start = from + before.size() - scheme.size();
    return Edit{start, end - start,
                absl::StrCat(scheme[0] == 'h' ? "http" : "ws", viewer_->uses_tls ? "s" : "",
                             std::string(slashes), *viewer_->request.find("Host"))};
  }
  return std::nullopt;
}

}  // namespace seawall::proxy
