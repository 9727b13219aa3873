// Rules as people and feeds write them, one change a line:
//
//   drop 192.0.2.0/24 proto udp sport 53 for 10m
//   limit 1000 198.51.100.7 flags syn,!ack
//   remove 203.0.113.9
//   limit 10 requests path /v1/tokens per account
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rules/record.hpp"
#include "rules/reference_matcher.hpp"

namespace seawall::rules {

/// Each parser throws InputError. A line without an action drops. The record's `expires` is its lifetime.
Record parse_change(std::string_view line);
/// Skips blank lines and # comments, and names the line of an error.
std::vector<Record> parse_changes(std::string_view text);
/// A change without its source, such as "limit 100 proto udp for 1h", to apply to every entry of a list.
Record parse_template(std::string_view words);
/// An address and the conditions' words, each with one value. What is left out is as in a client's SYN.
PacketFacts parse_packet(std::string_view line, std::uint16_t default_port);

/// The IPv4 source that a dual-stack server logs as "::ffff:192.0.2.7". Any other stays as it is.
Prefix unmapped(const Prefix& source);

constexpr LogTime kLongestLifetime = 3650 * 24 * 3600;

/// "90s", "1h30m" or "7d", in seconds.
LogTime parse_lifetime(std::string_view text);

/// parse_change() reads it back.
std::string to_string(const Change& change);
std::string to_string(const Record& record);
std::string_view to_string(Action action);

/// The text in quotes, shortened and escaped, to show in an error.
std::string quote(std::string_view text);
/// Without a UTF-8 byte-order mark. Throws InputError for what is not text at all.
std::string_view plain_text(std::string_view file);

}  // namespace seawall::rules
