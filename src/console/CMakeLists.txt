# The console is bundled by esbuild and built into the binary.
set(web ${CMAKE_CURRENT_SOURCE_DIR}/web)
set(out ${CMAKE_CURRENT_BINARY_DIR})
file(GLOB_RECURSE web_sources CONFIGURE_DEPENDS ${web}/src/*)

add_custom_command(
  OUTPUT ${out}/node_modules/.package-lock.json
  COMMAND ${CMAKE_COMMAND} -E copy ${web}/package.json ${web}/package-lock.json ${out}
  COMMAND npm ci --omit=dev --ignore-scripts --no-audit --no-fund --prefer-offline --silent
  DEPENDS ${web}/package-lock.json)

add_custom_command(
  OUTPUT ${out}/console.js ${out}/console.css ${out}/index.html
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${out}/node_modules node_modules/.bin/esbuild ${web}/src/console.tsx
          --bundle --minify --target=es2022 --log-level=warning --outfile=console.js
  COMMAND ${CMAKE_COMMAND} -E copy ${web}/src/index.html ${out}
  DEPENDS ${out}/node_modules/.package-lock.json ${web_sources})

sojourn_module(console)
add_custom_command(
  OUTPUT ${out}/bundle.o
  COMMAND ld -r -b binary -z noexecstack -o bundle.o index.html console.js console.css
  DEPENDS ${out}/console.js ${out}/console.css ${out}/index.html)
target_sources(console PRIVATE ${out}/bundle.o)
