#include "proxy/hiding/text_masker.hpp"

#include <absl/strings/str_cat.h>

#include "proxy/hiding/layers.hpp"
#include "proxy/hiding/length_prefixes.hpp"
#include "proxy/hiding/spelling.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kContextBytes = 128;
constexpr size_t kStretchedBytes = 2048;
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
  const std::vector<Edit> edits = find_edits(part, from, is_last);
  const std::string_view tail = last_bytes(part, is_stretched_ ? kStretchedBytes : 2 * kContextBytes);
  const size_t waiting =
      is_last ? 0
              : std::max(undecided_tail(part, with_ipv6),
                         undecided_in_layers(tail, with_ipv6, start_ + part.size() > tail.size()));
  size_t cut = std::max(from, part.size() - waiting);
  std::string masked;
  size_t copied = from;
  for (const Edit& edit : edits) {
    if (edit.offset >= cut) break;
    is_spoiled_ |= edit.spoils;
    if (edit.offset < copied) continue;
    masked.append(part, copied, edit.offset - copied).append(edit.text);
    copied = edit.offset + edit.length;
    has_moved_bytes_ |= !edit.is_padded;
    ++edits_;
  }
  is_spoiled_ |= may_be_damaged(is_last);
  cut = std::max(cut, copied);
  context_bytes_ = is_last ? 0 : std::min(cut, is_stretched_ ? kStretchedBytes : kContextBytes);
  carried_.assign(part, cut - context_bytes_);
  part.resize(cut);
  part.replace(0, copied, masked);
  start_ = is_last ? 0 : start_ + cut - context_bytes_;
  std::erase_if(edges_, [&](const Edge& edge) { return is_last || edge.offset <= start_; });
  if (protobuf_) protobuf_->forget_ties_up_to(start_);
  if (!is_last) return;
  earlier_edits_ = edits_;
  is_ambiguous_ = is_stretched_ = has_moved_bytes_ = false;
  first_binary_ = UINT64_MAX;
  protobuf_.reset();
  message_pack_.reset();
}

void TextMasker::mask(std::vector<Field>& fields) {
  for (Field& field : fields) {
    mask(field.name, true);
    mask(field.value, true);
  }
}

void TextMasker::survey(std::string_view part) {
  const bool may_move_bytes = (has_moved_bytes_ || !options.keeps_length) && !options.is_field;
  if ((options.may_have_checksum || options.format == Format::protobuf || may_move_bytes) &&
      first_binary_ == UINT64_MAX) {
    if (const size_t at = find_binary(part); at != std::string_view::npos)
      first_binary_ = start_ + carried_.size() + at;
  }
  if (options.format == Format::message_pack) {
    if (!message_pack_) message_pack_.emplace();
    message_pack_->read(part, edges_);
  }
  if (options.format != Format::protobuf && options.format != Format::unknown) return;
  if (!protobuf_) protobuf_.emplace(options.format == Format::protobuf);
  protobuf_->read(part, edges_);
}

std::vector<Edge> TextMasker::find_edges(std::string_view text) {
  // A length that is still in sight is read again, since the bytes that have come may disprove it.
  constexpr size_t kLongestPrefix = 6;
  std::erase_if(edges_, [&](const Edge& edge) {
    return edge.length > 0 && (start_ == 0 || edge.offset - edge.length >= start_ + kLongestPrefix);
  });
  std::vector<Edge> edges = edges_;
  // In a protocol buffer, the last byte of a number would often pass for a length.
  const std::uint64_t protobuf_end = std::max(start_, protobuf_ ? protobuf_->plausible_bytes() : 0);
  if (options.format != Format::text && !is_walked() && protobuf_end - start_ < text.size()) {
    find_prefixed_strings(text, start_, options.format, edges);
    const auto is_within = [&](const Edge& edge) { return edge.offset < protobuf_end; };
    edges.erase(std::remove_if(edges.begin() + std::ssize(edges_), edges.end(), is_within), edges.end());
    std::ranges::sort(edges, {},
                      [](const Edge& edge) { return std::tuple(edge.offset, !edge.is_sure, ~edge.length); });
    edges.erase(std::ranges::unique(edges, {}, &Edge::offset).begin(), edges.end());
    if (declares_lengths(
            options.format)) {  // A long string's length will be out of sight when its end comes.
      edges_ = edges;
      std::erase_if(edges_, [](const Edge& edge) { return edge.length <= kLongestGuess; });
    }
  }
  return edges;
}

std::vector<TextMasker::Find> TextMasker::find_narrow(std::string_view text, bool is_last) {
  const std::vector<Edge> edges = find_edges(text);
  const bool is_declared = declares_lengths(options.format) && !is_walked();
  std::vector<Find> mentions;
  const auto in_word = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == ':'; };
  size_t from = 0;
  const auto search_up_to = [&](size_t to) {
    for (Mention mention : hider_->find(text.substr(from, to - from), *viewer_, guesses_)) {
      if (mention.offset == 0 &&
          is_first_digit(text.substr(0, from), text.substr(from), is_last, options.format))
        continue;
      mention.offset += from;
      const size_t end = mention.offset + mention.length;
      const bool lost_first = mention.offset == from && from > 0 && absl::ascii_isdigit(text[from - 1]);
      const bool lost_last = end == to && to < text.size() && absl::ascii_isdigit(text[to]);
      const Span span{start_ + mention.offset, start_ + end};
      const Span wider{span.begin - (lost_first ? 1 : 0), span.end + (lost_last ? 1 : 0)};
      mentions.push_back({mention, is_declared && (lost_first || lost_last) &&
                                       evidence_for(edges, wider) >=
                                           std::max(evidence_for(edges, span), Evidence::doubtful)});
    }
    from = to;
  };
  const auto search_between = [&](bool only_sure_edges) {
    from = 0;
    for (const Edge& edge : edges) {
      const size_t at = edge.offset - start_;
      if (only_sure_edges && !edge.is_sure) continue;
      if (at > from && at < text.size() && in_word(text[at - 1]) && in_word(text[at])) search_up_to(at);
    }
  };
  search_between(false);
  const bool is_divided = from > 0;
  search_up_to(text.size());
  if (is_declared) search_between(true);  // a mistaken edge may part an address that a sure one ends
  if (options.format == Format::unknown) {
    for (const std::string_view string : undeclared_strings(text)) {
      for (const Mention& mention : hider_->find(string, *viewer_, guesses_))
        is_ambiguous_ |=
            mention.offset + mention.length == string.size() && !is_harmless(mention) && !spares(mention);
    }
  }
  if (options.format == Format::protobuf && !is_ambiguous_) is_ambiguous_ = has_address_beside_digit(text);
  add_ties(text, is_last, mentions);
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
    const std::span within(std::ranges::upper_bound(edges, begin, {}, &Edge::offset),
                           std::ranges::lower_bound(edges, end, {}, &Edge::offset));
    const bool is_named = std::ranges::any_of(within, is_doubtful);
    const auto early_end = std::ranges::find_if(within, [&](const Edge& edge) {
      return edge.length > 0 && edge.offset + 2 >= end &&
             absl::ascii_isxdigit(text[edge.offset - start_ - 1]);
    });
    if (!is_declared || early_end == within.end()) {
      if (is_named || (is_declared && !within.empty() && evidence_for(edges, {begin, end}) != Evidence::none))
        mentions.push_back({mention});
      continue;
    }
    // A mask would overwrite the next field, if the string does end there.
    const Evidence whole = evidence_for(edges, {begin, end});
    if (!early_end->is_sure || whole != Evidence::none)
      mentions.push_back({mention, early_end->is_sure || whole != Evidence::sure});
  }
  return mentions;
}

void TextMasker::add_ties(std::string_view text, bool is_last, std::vector<Find>& finds) {
  if (!protobuf_ || (options.format != Format::protobuf && first_binary_ == UINT64_MAX)) return;
  const size_t found = finds.size();
  for (const std::uint64_t tie : protobuf_->ties(is_last)) {
    const size_t at = tie - start_;
    if (tie <= start_ || at >= text.size() || !absl::ascii_isxdigit(text[at - 1]) ||
        !absl::ascii_isxdigit(text[at]))
      continue;
    const size_t first = at - std::min(at, kContextBytes);
    std::vector<Mention> differing;
    for (const auto& [from, to] : {std::pair(first, at), std::pair(at, at + kContextBytes)}) {
      for (Mention mention : hider_->find(text.substr(from, to - from), *viewer_, guesses_)) {
        mention.offset += from;
        if (mention.offset == at || mention.offset + mention.length == at) differing.push_back(mention);
      }
    }
    for (const auto& [mention, is_ambiguous] : std::span(finds).first(found)) {
      const size_t end = mention.offset + mention.length;
      std::erase_if(differing, [&](const Mention& other) {
        return other.offset == mention.offset && other.length == mention.length;
      });
      if (mention.offset < at && at < end && (at == mention.offset + 1 || at + 2 >= end))
        differing.push_back(mention);
    }
    for (const Mention& mention : differing) finds.push_back({mention, true});
  }
}

bool TextMasker::has_address_beside_digit(std::string_view text) {
  if (first_binary_ == UINT64_MAX) return false;
  constexpr size_t kLongestQuad = 17;  // with a digit at either end
  const auto in_quad = [](char c) { return absl::ascii_isdigit(c) || c == '.'; };
  for (size_t dot = text.find('.'), end = 0; dot != std::string_view::npos; dot = text.find('.', end)) {
    const size_t begin = dot - final_run_length(last_bytes(text.substr(0, dot), kLongestQuad), in_quad);
    end = dot + run_length(text.substr(dot), in_quad);
    const std::string_view run = text.substr(begin, end - begin);
    if (run.size() > kLongestQuad + 1 || std::ranges::count(run, '.') < 3) continue;
    for (size_t front = 0; front <= 1; ++front) {
      for (size_t back = 1 - front; back <= 2 && front + back < run.size(); ++back) {
        const auto address = IpAddress::parse(run.substr(front, run.size() - front - back));
        if (address && hider_->hides(*address) && !is_loopback(*address)) return true;
      }
    }
  }
  return false;
}

bool TextMasker::is_unknown_binary() const {
  return options.may_have_checksum && first_binary_ != UINT64_MAX && !is_wide_;
}

bool TextMasker::may_be_damaged(bool is_last) const {
  const bool is_edited = edits_ > earlier_edits_;
  if ((is_edited && options.has_checksum) || (has_moved_bytes_ && first_binary_ != UINT64_MAX)) return true;
  const bool is_protobuf =
      protobuf_ && (is_last ? protobuf_->is_whole() : protobuf_->plausible_bytes() == UINT64_MAX);
  const bool is_unread =
      is_unknown_binary() || (options.format == Format::protobuf && first_binary_ != UINT64_MAX);
  return !is_protobuf && (is_ambiguous_ || (is_edited && is_unread));
}

bool TextMasker::spares(const Mention& mention) const {
  return (mention.may_be_identifier && !options.is_field) ||
         ((options.has_checksum || is_unknown_binary()) && is_harmless(mention));
}

std::vector<TextMasker::Edit> TextMasker::find_edits(std::string_view text, size_t from, bool is_last) {
  std::vector<Edit> edits;
  for (const auto& [mention, is_ambiguous] : find_narrow(text, is_last)) {
    if (mention.offset < from || spares(mention)) continue;
    if (is_ambiguous) {
      edits.push_back({.offset = mention.offset, .spoils = true});
    } else if (options.keeps_length || first_binary_ != UINT64_MAX) {
      edits.push_back({mention.offset, mention.length, padded_mask(mention)});
    } else {
      edits.push_back(point_url(text, from, mention)
                          .value_or(Edit{mention.offset, mention.length, std::string(mention.mask)}));
      edits.back().is_padded = false;
    }
  }
  const LayerOptions layers{hider_->with_ipv6(*viewer_), start_, options.format != Format::text};
  if (!visit_layers(text, layers, [&](const Layer& layer) { add_edits(layer, text, from, edits); }))
    edits.push_back({.offset = from, .spoils = true});
  std::ranges::sort(edits, {}, [](const Edit& edit) { return std::pair(edit.offset, edit.length); });
  return edits;
}

// Nothing shows whether a signature or checksum covers a word of base64, so none is ever edited.
void TextMasker::add_edits(const Layer& layer, std::string_view text, size_t from, std::vector<Edit>& edits) {
  is_stretched_ |= layer.outer != nullptr && (layer.wide != nullptr || layer.outer->wide != nullptr);
  for (const Mention& mention : hider_->find(layer.text, *viewer_, guesses_)) {
    const size_t first = layer.first_place_of(mention.offset);
    const size_t last = layer.last_place_of(mention.offset + mention.length - 1);
    if (layer.wide == nullptr || layer.outer != nullptr) {
      if (last >= from && !mention.may_be_identifier && !is_harmless(mention))
        edits.push_back({.offset = std::max(from, first), .spoils = true});
    } else if (first >= from && !spares(mention)) {
      Edit edit{first, last + 1 - first, std::string(text.substr(first, last + 1 - first))};
      const std::string mask = padded_mask(mention);
      for (size_t i = 0; i < mask.size(); ++i) edit.text[i * layer.wide->width] = mask[i];
      edits.push_back(std::move(edit));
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
