#pragma once

#include "http/api.hpp"

namespace seawall::controller {

/// A node may have reported nothing yet, or anything at all.
template <class Value>
Value field(const http::Json& report, const char* pointer, const Value& fallback) {
  try {
    const http::Json::json_pointer place(pointer);
    return report.contains(place) ? report.at(place).template get<Value>() : fallback;
  } catch (const http::Json::exception&) {
    return fallback;
  }
}

}  // namespace seawall::controller
