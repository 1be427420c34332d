#include <CLI/CLI.hpp>

#include "api/http/listener.h"
#include "cli/named_cluster.h"
#include "probe/daemon.h"
#include "probe/metrics.h"

namespace sojourn::cli {
namespace {

struct ProbeOptions {
  probe::DaemonSettings settings;
  std::string config;
  std::vector<std::string> collectors;
  std::string metrics;
  double spool_gib = probe::usual_spool_cap_bytes >> 30;
};

api::Response answer(const api::Request& request, const probe::Probe& running) {
  if (request.path == "/metrics") {
    return api::make_response("text/plain; version=0.0.4; charset=utf-8", probe::format_metrics(running.view()));
  }
  if (request.path != "/healthz") return api::error_response(404, "a probe serves only /metrics and /healthz");
  const auto problem = probe::health_problem(running.view());
  api::Response response = api::make_response("text/plain; charset=utf-8", problem.value_or("ok") + '\n');
  response.status = problem ? 503 : 200;
  return response;
}

void run(ProbeOptions& options) {
  probe::ProbeSettings& probe = options.settings.probe;
  probe.network = or_throw(config::load_network(options.config));
  probe.collectors = collectors_in(options.collectors, nullptr);
  probe.spool_cap_bytes = static_cast<uint64_t>(options.spool_gib * (1 << 30));
  if (!options.metrics.empty()) {
    options.settings.serve = [address = or_throw(parse_endpoint(options.metrics))](io::EventLoop& loop,
                                                                                   const probe::Probe& running) {
      return api::Listener::open(
          loop, address, std::nullopt, {.connections = 16},
          [&running](const api::Request& request, api::Reply reply) { reply(answer(request, running)); });
    };
  }
  or_throw(probe::run_daemon(options.settings));
}

}  // namespace

void add_probe_command(CLI::App& app) {
  const auto options = std::make_shared<ProbeOptions>();
  probe::DaemonSettings& settings = options->settings;
  CLI::App* command = app.add_subcommand("probe", "Run one probe");
  command->add_option("--config", options->config, "The network file, in force until the cluster sends its own")
      ->required();
  command->add_option("--name", settings.probe.name, "This probe's name in the network file")->required();
  command->add_option("--data-dir", settings.data_dir, "The folder of its spool")->required();
  command->add_option("--secrets", settings.secrets, "The folder of certificates")->required();
  command->add_option("--collector", options->collectors, "NAME=HOST:PORT, for each; default: the network file's");
  command->add_option("--metrics", options->metrics, "HOST:PORT for /metrics and /healthz");
  command->add_option("--spool-gib", options->spool_gib, "Beyond this size, reports older than 6 hours are dropped")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  CLI::App* input = command->add_option_group("Input")->require_option(1);
  CLI::Option* interface = input
                               ->add_option("--interface", settings.tap.interfaces,
                                            "Capture from this network interface; repeat it if the tap has several")
                               ->allow_extra_args(false);
  input->add_option("--read", settings.file, "Read this pcap or pcapng file, or a live stream from -");
  command
      ->add_flag("--no-xdp", settings.tap.avoids_xdp, "Capture by AF_PACKET, even on a port that the host does not use")
      ->needs(interface);
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
