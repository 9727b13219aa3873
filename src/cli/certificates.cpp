#include "cli/certificates.hpp"

#include <fmt/chrono.h>

namespace seawall::cli {

using http::Json;

Table describe_certificates(const Json& mesh) {
  struct Served {
    Json certificate;
    std::vector<std::string> gateways;
  };
  std::map<std::string, std::map<std::string, Served>> services;  // by name, then by serial
  for (const Json& origin : mesh.at("origins")) {
    for (const Json& gateway : origin.at("gateways")) {
      if (!gateway.at("up") || !gateway.contains("certificates")) continue;
      for (const auto& entry : gateway["certificates"].items()) {
        Served& served = services[entry.key()][entry.value().at("serial")];
        served.certificate = entry.value();
        served.gateways.push_back(gateway.at("name"));
      }
    }
  }
  Table rows;
  for (const auto& [service, serials] : services) {
    for (const auto& [serial, served] : serials) {
      const std::time_t expiry = served.certificate.at("expires_unix_s");
      const std::string flaw = served.certificate.value("flaw", "");
      const char* trouble = expiry < std::time(nullptr)        ? "EXPIRED"
                            : !flaw.empty()                    ? flaw.c_str()
                            : served.certificate.at("overdue") ? "overdue for renewal"
                            : serials.size() > 1               ? "not at all gateways"
                                                               : nullptr;
      if (trouble == nullptr) continue;
      rows.push_back({service, trouble, fmt::format("{:%F %R} UTC", fmt::gmtime(expiry)), serial,
                      fmt::to_string(fmt::join(served.gateways, " "))});
    }
  }
  if (!rows.empty()) rows.insert(rows.begin(), {"CERTIFICATE OF", "STATE", "EXPIRES", "SERIAL", "GATEWAYS"});
  return rows;
}

}  // namespace seawall::cli
